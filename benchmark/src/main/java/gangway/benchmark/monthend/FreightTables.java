package gangway.benchmark.monthend;

import static gangway.benchmark.RowGenerator.formatRow;
import static gangway.benchmark.monthend.WorkloadSize.CARRIER_COUNT;
import static gangway.benchmark.monthend.WorkloadSize.COST_CENTER_COUNT;
import static gangway.benchmark.monthend.WorkloadSize.DEPOT_COUNT;
import static gangway.benchmark.monthend.WorkloadSize.EVENTS_PER_TRIP;
import static gangway.benchmark.monthend.WorkloadSize.LANE_COUNT;
import static gangway.benchmark.monthend.WorkloadSize.NARROW_WIDTH;

import com.google.common.base.Strings;
import gangway.benchmark.GeneratedTable;
import gangway.benchmark.RowGenerator;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;

/**
 * The freight warehouse. Customers and lanes follow a Zipf distribution, and fact rows are roughly in time and key order,
 * as in an append-only table.
 */
public final class FreightTables {
    static final LocalDate FIRST_DATE = LocalDate.of(2024, 1, 1);
    static final int DAY_COUNT = 730;

    private static final String REPLICATED = "DISTRIBUTED REPLICATED";

    private final WorkloadSize size;
    private final long seed;

    private FreightTables(WorkloadSize size, long seed) {
        this.size = size;
        this.seed = seed;
    }

    public static List<GeneratedTable> defineTables(WorkloadSize size, long seed) {
        FreightTables tables = new FreightTables(size, seed);
        return List.of(
                tables.defineLanes(),
                tables.defineCarriers(),
                tables.defineCustomers(),
                tables.defineInvoices(),
                tables.defineClaims(),
                tables.defineLedgerEntries(),
                tables.defineShipments(),
                tables.defineCharges(),
                tables.defineTrackingEvents());
    }

    private GeneratedTable defineLanes() {
        String columns = """
                lane_id integer NOT NULL, origin_region varchar(16) NOT NULL, destination_region varchar(16) NOT NULL,
                transport_mode varchar(8) NOT NULL, distance_km integer NOT NULL""";
        RowGenerator generator = (rowIndex, random) -> formatRow(
                rowIndex + 1,
                random.drawValue(Category.REGION.getValues()),
                random.drawValue(Category.REGION.getValues()),
                random.drawValue(Category.TRANSPORT_MODE.getValues()),
                random.drawInteger(40, 3200));
        return defineTable("lanes", columns, REPLICATED, LANE_COUNT, generator);
    }

    private GeneratedTable defineCarriers() {
        String columns = """
                carrier_id integer NOT NULL, carrier_name varchar(24) NOT NULL, country_code varchar(2) NOT NULL,
                is_subcontractor boolean NOT NULL""";
        RowGenerator generator = (rowIndex, random) -> formatRow(
                rowIndex + 1,
                formatCode("Carrier ", rowIndex + 1, 3),
                random.drawValue(Category.COUNTRY_CODE.getValues()),
                random.drawBoolean(60));
        return defineTable("carriers", columns, REPLICATED, CARRIER_COUNT, generator);
    }

    private GeneratedTable defineCustomers() {
        String columns = """
                customer_id integer NOT NULL, customer_name varchar(24) NOT NULL, segment varchar(16) NOT NULL,
                country_code varchar(2) NOT NULL, credit_limit numeric(12,2)""";
        RowGenerator generator = (rowIndex, random) -> formatRow(
                rowIndex + 1,
                formatCode("Customer ", random.drawInteger(0, 99_999_999), 8),
                random.drawValue(Category.SEGMENT.getValues()),
                random.drawValue(Category.COUNTRY_CODE.getValues()),
                random.drawNullable(random.drawAmount(500_000), 10));
        String distribution = formatDistribution("customer_id", size.getMediumWidth());
        return defineTable("customers", columns, distribution, size.getCustomerCount(), generator);
    }

    private GeneratedTable defineInvoices() {
        String columns = """
                invoice_id bigint NOT NULL, customer_id integer NOT NULL, issue_date date NOT NULL,
                due_date date NOT NULL, paid_date date, currency varchar(3) NOT NULL,
                total_amount numeric(12,2) NOT NULL""";
        RowGenerator generator = (rowIndex, random) -> {
            LocalDate issueDate = interpolateDate(rowIndex, size.getInvoiceCount());
            return formatRow(
                    rowIndex + 1,
                    random.drawZipf(size.getCustomerCount()),
                    issueDate,
                    issueDate.plusDays(random.drawInteger(14, 60)),
                    random.drawNullable(issueDate.plusDays(random.drawInteger(1, 90)), 12),
                    random.drawValue(Category.CURRENCY.getValues()),
                    random.drawAmount(40_000));
        };
        String distribution = formatDistribution("customer_id", size.getMediumWidth());
        return defineTable("invoices", columns, distribution, size.getInvoiceCount(), generator);
    }

    private GeneratedTable defineClaims() {
        String columns = """
                claim_id bigint NOT NULL, carrier_id integer NOT NULL, filed_date date NOT NULL,
                reason varchar(16) NOT NULL, claimed_amount numeric(12,2) NOT NULL, paid_amount numeric(12,2)""";
        RowGenerator generator = (rowIndex, random) -> {
            BigDecimal claimedAmount = random.drawAmount(20_000);
            return formatRow(
                    rowIndex + 1,
                    random.drawZipf(CARRIER_COUNT),
                    interpolateDate(rowIndex, size.getClaimCount()),
                    random.drawValue(Category.CLAIM_REASON.getValues()),
                    claimedAmount,
                    random.drawNullable(claimedAmount.min(random.drawAmount(20_000)), 35));
        };
        String distribution = formatDistribution("claim_id", NARROW_WIDTH);
        return defineTable("claims", columns, distribution, size.getClaimCount(), generator);
    }

    private GeneratedTable defineLedgerEntries() {
        String columns = """
                entry_id bigint NOT NULL, cost_center integer NOT NULL, account_code varchar(8) NOT NULL,
                posting_date date NOT NULL, debit_amount numeric(12,2), credit_amount numeric(12,2)""";
        RowGenerator generator = (rowIndex, random) -> {
            BigDecimal amount = random.drawAmount(90_000);
            boolean isDebit = random.drawBoolean(50);
            return formatRow(
                    rowIndex + 1,
                    random.drawInteger(1, COST_CENTER_COUNT),
                    "GL" + random.drawInteger(40, 69) * 100,
                    interpolateDate(rowIndex, size.getLedgerEntryCount()),
                    isDebit ? amount : null,
                    isDebit ? null : amount);
        };
        String distribution = formatDistribution("entry_id", NARROW_WIDTH);
        return defineTable("ledger_entries", columns, distribution, size.getLedgerEntryCount(), generator);
    }

    private GeneratedTable defineShipments() {
        String columns = """
                shipment_id bigint NOT NULL, customer_id integer NOT NULL, lane_id integer NOT NULL, carrier_id integer,
                tracking_number varchar(16) NOT NULL, service_level varchar(16) NOT NULL, ship_date date NOT NULL,
                promised_date date NOT NULL, delivered_at timestamp, weight_kg numeric(10,2) NOT NULL,
                pallet_count integer NOT NULL, declared_value numeric(12,2)""";
        RowGenerator generator = (rowIndex, random) -> {
            LocalDate shipDate =
                    interpolateDate(rowIndex, size.getShipmentCount()).plusDays(random.drawInteger(0, 3));
            return formatRow(
                    rowIndex + 1,
                    random.drawZipf(size.getCustomerCount()),
                    random.drawZipf(LANE_COUNT),
                    random.drawNullable(random.drawInteger(1, CARRIER_COUNT), 2),
                    formatCode("WF", random.drawInteger(0, 1L << 32), 10),
                    random.drawValue(Category.SERVICE_LEVEL.getValues()),
                    shipDate,
                    shipDate.plusDays(random.drawInteger(3, 9)),
                    random.drawNullable(formatTimestamp(shipDate, random.drawInteger(40_000, 600_000)), 6),
                    random.drawAmount(24_000),
                    random.drawZipf(33),
                    random.drawNullable(random.drawAmount(150_000), 30));
        };
        String distribution = formatDistribution("shipment_id", size.getFactShardCount());
        return defineTable("shipments", columns, distribution, size.getShipmentCount(), generator);
    }

    private GeneratedTable defineCharges() {
        String columns = """
                charge_id bigint NOT NULL, shipment_id bigint NOT NULL, charge_type varchar(16) NOT NULL,
                currency varchar(3) NOT NULL, charge_date date NOT NULL, amount numeric(12,2) NOT NULL,
                discount_amount numeric(12,2), tax_rate numeric(4,3) NOT NULL, is_disputed boolean NOT NULL""";
        RowGenerator generator = (rowIndex, random) -> {
            BigDecimal amount = random.drawAmount(4_000);
            return formatRow(
                    rowIndex + 1,
                    Math.min(size.getShipmentCount(), 1 + (rowIndex + random.drawInteger(0, 3)) / 2),
                    random.drawValue(Category.CHARGE_TYPE.getValues()),
                    random.drawValue(Category.CURRENCY.getValues()),
                    interpolateDate(rowIndex, size.getDetailCount()).plusDays(random.drawInteger(3, 20)),
                    amount,
                    random.drawNullable(amount.min(random.drawAmount(200)), 80),
                    random.drawValue(Category.TAX_RATE.getValues()),
                    random.drawBoolean(3));
        };
        String distribution = formatDistribution("shipment_id", size.getFactShardCount());
        return defineTable("charges", columns, distribution, size.getDetailCount(), generator);
    }

    private GeneratedTable defineTrackingEvents() {
        String columns = """
                event_id bigint NOT NULL, trip_id bigint NOT NULL, shipment_id bigint NOT NULL,
                event_type varchar(16) NOT NULL, event_time timestamp NOT NULL, depot_code varchar(8) NOT NULL,
                scanner_serial varchar(16) NOT NULL, delay_minutes integer, temperature_celsius double precision""";
        long shipmentsPerWeek = Math.max(2, size.getShipmentCount() * 7 / DAY_COUNT);
        long scannerCount = Math.max(100, size.getShipmentCount() / 16);
        RowGenerator generator = (rowIndex, random) -> formatRow(
                rowIndex + 1,
                1 + rowIndex / EVENTS_PER_TRIP,
                1 + Math.abs(rowIndex / 2 - random.drawInteger(0, shipmentsPerWeek)),
                random.drawValue(Category.EVENT_TYPE.getValues()),
                formatTimestamp(interpolateDate(rowIndex, size.getDetailCount()), random.drawInteger(259_200, 432_000)),
                formatCode("D", random.drawInteger(1, DEPOT_COUNT), 3),
                formatCode("SC", random.drawInteger(1, scannerCount), 8),
                random.drawNullable(random.drawZipf(2880), 40),
                random.drawNullable(BigDecimal.valueOf(random.drawInteger(-50, 300), 1), 70));
        String distribution = formatDistribution("trip_id", size.getFactShardCount());
        return defineTable("tracking_events", columns, distribution, size.getDetailCount(), generator);
    }

    private GeneratedTable defineTable(
            String name, String columns, String distribution, long rowCount, RowGenerator generator) {
        return generator.defineTable(name, columns, distribution, rowCount, seed);
    }

    private static LocalDate interpolateDate(long rowIndex, long rowCount) {
        return FIRST_DATE.plusDays(rowIndex * DAY_COUNT / rowCount);
    }

    private static String formatDistribution(String column, int shardCount) {
        return "WITH (shards = %s) DISTRIBUTED BY (%s)".formatted(shardCount, column);
    }

    private static String formatCode(String prefix, long number, int digitCount) {
        return prefix + Strings.padStart(Long.toString(number), digitCount, '0');
    }

    private static String formatTimestamp(LocalDate date, long secondsAfterMidnight) {
        LocalDateTime time = date.atStartOfDay().plusSeconds(secondsAfterMidnight);
        return time + (time.getSecond() == 0 ? ":00" : "");
    }
}
