package gangway.node.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.sun.management.UnixOperatingSystemMXBean;
import gangway.columnar.SqlException;
import gangway.node.quota.ResourceOwner;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class PageStoreTest {
    private static final ResourceOwner OWNER = new ResourceOwner("finance", _ -> {});

    @TempDir
    Path directory;

    private final List<PageStore.StoredPage> handles = new ArrayList<>();

    @Test
    void spillsPagesBeyondMemoryQuotaAndFreesBothQuotas() throws Exception {
        SpoolSpace space = new SpoolSpace(250, 10_000, directory);
        List<byte[]> pages = createPages(10);
        try (PageStore store = new PageStore(space.openAccounts(OWNER))) {
            store.addPages(pages, handles).join();

            assertThat(space.memory().getReservedBytes()).isEqualTo(200);
            assertThat(space.disk().getReservedBytes()).isEqualTo(800);
            assertThat(Lists.transform(handles, store::readPage)).containsExactlyElementsOf(pages);
        }
        while (space.disk().getReservedBytes() > 0) {
            Thread.sleep(1);
        }
        assertThat(space.memory().getReservedBytes()).isZero();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void evictsPagesWithoutHoldingMemoryOrFileDescriptors() throws Exception {
        SpoolSpace space = new SpoolSpace(100_000, 1_000_000, directory);
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long descriptorCount = system.getOpenFileDescriptorCount();
        List<PageStore> stores = Stream.generate(() -> new PageStore(space.openAccounts(OWNER)))
                .limit(200)
                .toList();
        List<byte[]> pages = createPages(3);

        for (PageStore store : stores) {
            handles.clear();
            store.addPages(pages, handles).join();
            store.evictPages(handles).join();
            assertThat(Lists.transform(handles, store::readPage)).containsExactlyElementsOf(pages);
        }

        assertThat(space.memory().getReservedBytes()).isZero();
        assertThat(system.getOpenFileDescriptorCount()).isLessThan(descriptorCount + stores.size() / 2);
        stores.forEach(PageStore::close);
        while (space.disk().getReservedBytes() > 0) {
            Thread.sleep(1);
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void restoresTheDiskQuotaOnceSpaceIsFree() {
        SpoolSpace space = new SpoolSpace(0, 0, directory);

        space.updateDiskQuota();

        long freeBytes = directory.toFile().getUsableSpace();
        assertThat(space.disk().getLimits().capacityBytes()).isBetween(freeBytes / 4, freeBytes * 3 / 4);
    }

    @Test
    void refusesPagesWhileTheTeamFillsTheBacklog() {
        SpoolSpace space = new SpoolSpace(0, 1_000_000, directory);
        space.openAccounts(OWNER).backlog().reserve(space.backlog().getLimits().capacityBytes());
        try (PageStore store = new PageStore(space.openAccounts(OWNER))) {
            assertThatThrownBy(() -> store.addPages(createPages(6), handles).join())
                    .hasMessageContaining("pages that wait for the disk");
        }
    }

    @Test
    void keepsPagesInMemoryIfEvictionExceedsDiskQuota() {
        List<byte[]> pages = createPages(6);
        try (PageStore store = new PageStore(new SpoolSpace(1_000, 0, directory).openAccounts(OWNER))) {
            store.addPages(pages, handles).join();

            assertThatThrownBy(() -> store.evictPages(handles).join()).hasCauseInstanceOf(SqlException.class);
            assertThat(Lists.transform(handles, store::readPage)).containsExactlyElementsOf(pages);
        }
    }

    @Test
    void keepsMemoryForSmallStores() {
        SpoolSpace space = new SpoolSpace(100_000, 1_000_000, directory);
        try (PageStore large = new PageStore(space.openAccounts(OWNER));
                PageStore small = new PageStore(space.openAccounts(OWNER))) {
            large.addPages(createPages(1_000), handles).join();
            small.addPages(createPages(10), handles).join();

            assertThat(space.memory().getReservedBytes()).isEqualTo(88_500);
        }
    }

    @Test
    void refusesMoreThanHalfOfDiskQuota() {
        try (PageStore store = new PageStore(new SpoolSpace(0, 1_000, directory).openAccounts(OWNER))) {
            assertThatThrownBy(() -> store.addPages(createPages(6), handles).join())
                    .hasCauseInstanceOf(SqlException.class)
                    .hasMessageContaining("the limit is 500 bytes");
        }
    }

    private static List<byte[]> createPages(int pageCount) {
        Random random = new Random(1);
        List<byte[]> pages =
                Stream.generate(() -> new byte[100]).limit(pageCount).toList();
        pages.forEach(random::nextBytes);
        return pages;
    }
}
