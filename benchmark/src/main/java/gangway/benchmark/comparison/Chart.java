package gangway.benchmark.comparison;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableSet;
import com.google.common.math.Quantiles;
import com.google.common.xml.XmlEscapers;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Draws the headline metrics as SVG: one panel each, with a bar for a system's median and a tick for each run. */
final class Chart {
    private static final ImmutableSet<String> METRICS =
            ImmutableSet.of("time to finish (s)", "p99 (ms)", "median lookup (ms)", "geometric mean (ms)");
    private static final int WIDTH = 760;
    private static final int BAR_OFFSET = 150;
    private static final int MAX_BAR_WIDTH = 530;
    private static final int ROW_HEIGHT = 22;

    private Chart() {}

    static String drawSvg(Results results) {
        Map<String, Map<SystemName, List<Double>>> panels = new LinkedHashMap<>();
        results.getValues().forEach((key, runs) -> {
            if (METRICS.contains(key.metric()) && runs.stream().allMatch(Double::isFinite)) {
                panels.computeIfAbsent(key.measurement() + ": " + key.metric(), _ -> new TreeMap<>())
                        .put(key.system(), runs);
            }
        });
        StringBuilder elements = new StringBuilder();
        int y = 0;
        for (Map.Entry<String, Map<SystemName, List<Double>>> panel : panels.entrySet()) {
            y += ROW_HEIGHT;
            elements.append("<text x='12' y='%s' font-weight='bold'>%s</text>\n"
                    .formatted(y, XmlEscapers.xmlContentEscaper().escape(panel.getKey())));
            y += ROW_HEIGHT / 2;
            double maximum = panel.getValue().values().stream()
                    .mapToDouble(Collections::max)
                    .max()
                    .orElseThrow();
            for (Map.Entry<SystemName, List<Double>> bar : panel.getValue().entrySet()) {
                elements.append(drawBar(bar.getKey(), bar.getValue(), MAX_BAR_WIDTH / maximum, y));
                y += ROW_HEIGHT;
            }
        }
        return """
                <svg xmlns='http://www.w3.org/2000/svg' width='%s' height='%s' font-family='sans-serif' font-size='13'>
                <rect width='100%%' height='100%%' fill='white'/>
                %s<text x='12' y='%s' fill='#555'>Shorter is better. Bars are medians, and ticks are single runs.</text>
                </svg>
                """.formatted(WIDTH, y + 2 * ROW_HEIGHT, elements, y + ROW_HEIGHT);
    }

    private static String drawBar(SystemName system, List<Double> runs, double pixelsPerUnit, int y) {
        double median = Quantiles.median().compute(runs);
        String ticks = runs.stream()
                .map(run -> "M%s 4v8".formatted(Math.round(run * pixelsPerUnit)))
                .collect(joining());
        return """
                <g transform='translate(%s %s)'>
                  <text x='-8' y='13' text-anchor='end'>%s</text>
                  <rect width='%s' height='16' fill='%s'/><path d='%s' stroke='black'/>
                  <text x='%s' y='13'>%s</text>
                </g>
                """.formatted(
                        BAR_OFFSET,
                        y,
                        system.getLabel(),
                        Math.round(median * pixelsPerUnit),
                        system == SystemName.GANGWAY ? "#2f81f7" : "#b6bec8",
                        ticks,
                        Math.round(Collections.max(runs) * pixelsPerUnit) + 8,
                        Results.formatNumber(median));
    }
}
