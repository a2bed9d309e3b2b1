# Spreading hot keys
