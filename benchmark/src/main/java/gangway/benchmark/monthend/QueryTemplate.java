package gangway.benchmark.monthend;

import static gangway.benchmark.monthend.WorkloadSize.COST_CENTER_COUNT;
import static gangway.benchmark.monthend.WorkloadSize.NARROW_WIDTH;

import java.time.LocalDate;

/** The reports that analysts run at month-end close. Each {@code ORDER BY} is top-level and leaves no ties. */
public enum QueryTemplate {
    SHIPMENT_LOOKUP(WidthClass.NARROW),
    SHIPMENT_CHARGES(WidthClass.NARROW),
    TRIP_SUMMARY(WidthClass.NARROW),
    CUSTOMER_STATEMENT(WidthClass.NARROW),
    CLAIMS_BY_CARRIER(WidthClass.NARROW),
    TRIAL_BALANCE(WidthClass.NARROW),
    RECEIVABLES_AGING(WidthClass.MEDIUM),
    TOP_DEBTORS(WidthClass.MEDIUM),
    MONTHLY_BILLING(WidthClass.MEDIUM),
    CHARGE_AUDIT(WidthClass.MEDIUM),
    REVENUE_BY_CHARGE_TYPE(WidthClass.WIDE),
    LATE_DELIVERIES(WidthClass.WIDE),
    REVENUE_BY_LANE(WidthClass.WIDE),
    DEPOT_DELAYS(WidthClass.WIDE),
    CARRIER_DELAYS(WidthClass.GIANT),
    SCAN_COUNT_HISTOGRAM(WidthClass.GIANT),
    CUSTOMER_REVENUE(WidthClass.GIANT);

    private final WidthClass widthClass;

    QueryTemplate(WidthClass widthClass) {
        this.widthClass = widthClass;
    }

    public WidthClass getWidthClass() {
        return widthClass;
    }

    String generateSql(Literals literals) {
        return switch (this) {
            case SHIPMENT_LOOKUP ->
                """
                    SELECT s.shipment_id, s.tracking_number, s.ship_date, s.delivered_at, s.declared_value,
                           l.origin_region, l.destination_region, c.carrier_name
                    FROM shipments s
                    JOIN lanes l ON l.lane_id = s.lane_id
                    LEFT JOIN carriers c ON c.carrier_id = s.carrier_id
                    WHERE s.shipment_id IN (%s)""".formatted(literals.drawKeys(literals.size().getShipmentCount(), NARROW_WIDTH));
            case SHIPMENT_CHARGES ->
                """
                    SELECT s.shipment_id, s.service_level, c.currency, count(*) AS charge_count,
                           sum(c.amount - coalesce(c.discount_amount, 0)) AS net_amount
                    FROM shipments s
                    JOIN charges c ON c.shipment_id = s.shipment_id
                    WHERE s.shipment_id IN (%1$s) AND c.shipment_id IN (%1$s)
                    GROUP BY s.shipment_id, s.service_level, c.currency
                    ORDER BY s.shipment_id, c.currency""".formatted(literals.drawKeys(literals.size().getShipmentCount(), NARROW_WIDTH));
            case TRIP_SUMMARY -> """
                    SELECT trip_id, count(*) AS event_count, min(event_time) AS first_event_time,
                           max(event_time) AS last_event_time, sum(delay_minutes) AS total_delay_minutes,
                           max(temperature_celsius) AS maximum_temperature
                    FROM tracking_events
                    WHERE trip_id IN (%s)
                    GROUP BY trip_id""".formatted(literals.drawKeys(literals.size().getTripCount(), NARROW_WIDTH));
            case CUSTOMER_STATEMENT ->
                """
                    SELECT c.customer_id, c.customer_name, i.currency, count(*) AS invoice_count,
                           sum(CASE WHEN i.paid_date IS NULL THEN i.total_amount ELSE 0 END) AS open_amount
                    FROM customers c
                    JOIN invoices i ON i.customer_id = c.customer_id
                    WHERE c.customer_id IN (%1$s) AND i.customer_id IN (%1$s)
                      AND %2$s
                    GROUP BY c.customer_id, c.customer_name, i.currency
                    ORDER BY c.customer_id, i.currency""".formatted(
                                literals.drawZipfKeys(literals.size().getCustomerCount(), NARROW_WIDTH),
                                literals.drawDateFilter("i.issue_date", 28, 120));
            case CLAIMS_BY_CARRIER ->
                """
                    SELECT c.carrier_name, count(*) AS claim_count, count(k.paid_amount) AS paid_count,
                           sum(k.claimed_amount) AS total_claimed, sum(k.paid_amount) AS total_paid
                    FROM claims k
                    JOIN carriers c ON c.carrier_id = k.carrier_id
                    WHERE %s
                      AND k.reason IN (%s)
                    GROUP BY c.carrier_name
                    ORDER BY total_claimed DESC, c.carrier_name
                    LIMIT 10""".formatted(
                                literals.drawDateFilter("k.filed_date", 28, 180),
                                literals.drawStrings(Category.CLAIM_REASON, 2));
            case TRIAL_BALANCE ->
                """
                    SELECT account_code, sum(debit_amount) AS total_debit, sum(credit_amount) AS total_credit,
                           sum(coalesce(debit_amount, 0) - coalesce(credit_amount, 0)) AS balance
                    FROM ledger_entries
                    WHERE cost_center IN (%s)
                      AND %s
                    GROUP BY account_code
                    ORDER BY account_code""".formatted(literals.drawKeys(COST_CENTER_COUNT, 6), literals.drawDateFilter("posting_date", 28, 92));
            case RECEIVABLES_AGING -> {
                Literals.DateRange range = literals.drawDateRange(180, 600);
                LocalDate cutoff = range.end().minusDays(literals.drawInteger(30, 90));
                yield """
                    SELECT currency, count(*) AS invoice_count,
                           sum(CASE WHEN due_date >= DATE '%1$s' THEN total_amount ELSE 0 END) AS not_due,
                           sum(CASE WHEN due_date < DATE '%1$s' AND due_date >= DATE '%2$s'
                                    THEN total_amount ELSE 0 END) AS overdue,
                           sum(CASE WHEN due_date < DATE '%2$s' THEN total_amount ELSE 0 END) AS doubtful
                    FROM invoices
                    WHERE issue_date >= DATE '%3$s' AND issue_date < DATE '%1$s'
                      AND (paid_date IS NULL OR paid_date >= DATE '%1$s')
                    GROUP BY currency
                    ORDER BY currency""".formatted(range.end(), cutoff, range.start());
            }
            case TOP_DEBTORS ->
                """
                    SELECT c.customer_id, c.customer_name, c.credit_limit, sum(i.total_amount) AS open_amount
                    FROM customers c
                    JOIN invoices i ON i.customer_id = c.customer_id
                    WHERE i.paid_date IS NULL AND c.segment = %s
                      AND %s
                    GROUP BY c.customer_id, c.customer_name, c.credit_limit
                    HAVING sum(i.total_amount) > %s
                    ORDER BY open_amount DESC, c.customer_id
                    LIMIT 20""".formatted(
                                literals.drawStrings(Category.SEGMENT, 1),
                                literals.drawDateFilter("i.issue_date", 90, 600),
                                literals.drawInteger(1000, 20_000));
            case MONTHLY_BILLING ->
                """
                    SELECT EXTRACT(YEAR FROM issue_date) AS issue_year,
                           EXTRACT(MONTH FROM issue_date) AS issue_month,
                           count(DISTINCT customer_id) AS customer_count, sum(total_amount) AS billed_amount
                    FROM invoices
                    WHERE currency = %s
                      AND total_amount >= %s
                      AND %s
                    GROUP BY 1, 2
                    ORDER BY 1, 2""".formatted(
                                literals.drawStrings(Category.CURRENCY, 1),
                                literals.drawInteger(10, 5000),
                                literals.drawDateFilter("issue_date", 90, 365));
            case CHARGE_AUDIT ->
                """
                    SELECT charge_type, is_disputed, count(*) AS charge_count,
                           sum(amount * tax_rate) AS tax_amount, max(charge_date) AS last_charge_date
                    FROM charges
                    WHERE shipment_id IN (%s)
                    GROUP BY charge_type, is_disputed""".formatted(literals.drawKeys(
                        literals.size().getShipmentCount(), literals.size().getMediumWidth()));
            case REVENUE_BY_CHARGE_TYPE ->
                """
                    SELECT charge_type, currency, count(*) AS charge_count, sum(amount) AS total_amount,
                           sum((amount - coalesce(discount_amount, 0)) * (1 + tax_rate)) AS gross_amount
                    FROM charges
                    WHERE %s
                      AND NOT is_disputed AND amount >= %s
                    GROUP BY charge_type, currency
                    ORDER BY charge_type, currency""".formatted(literals.drawDateFilter("charge_date", 90, 365), literals.drawInteger(1, 200));
            case LATE_DELIVERIES ->
                """
                    SELECT l.origin_region, l.transport_mode, count(*) AS shipment_count,
                           sum(CASE WHEN CAST(s.delivered_at AS DATE) > s.promised_date THEN 1 ELSE 0 END)
                               AS late_count,
                           sum(s.weight_kg * l.distance_km) AS kilogram_kilometers
                    FROM shipments s
                    JOIN lanes l ON l.lane_id = s.lane_id
                    WHERE %s
                      AND l.distance_km >= %s
                    GROUP BY l.origin_region, l.transport_mode""".formatted(literals.drawDateFilter("s.ship_date", 90, 365), literals.drawInteger(40, 1500));
            case REVENUE_BY_LANE ->
                """
                    SELECT s.lane_id, count(*) AS charge_count, sum(c.amount) AS revenue
                    FROM shipments s
                    JOIN charges c ON c.shipment_id = s.shipment_id
                    WHERE %s
                      AND s.service_level IN (%s)
                      AND c.currency = %s
                    GROUP BY s.lane_id
                    ORDER BY revenue DESC, s.lane_id
                    LIMIT 20""".formatted(
                                literals.drawDateFilter("s.ship_date", 28, 180),
                                literals.drawStrings(Category.SERVICE_LEVEL, 3),
                                literals.drawStrings(Category.CURRENCY, 1));
            case DEPOT_DELAYS ->
                """
                    SELECT depot_code, count(*) AS event_count, sum(delay_minutes) AS total_delay_minutes,
                           avg(temperature_celsius) AS average_temperature
                    FROM tracking_events
                    WHERE %s
                      AND event_type IN (%s)
                    GROUP BY depot_code
                    ORDER BY total_delay_minutes DESC NULLS LAST, depot_code
                    LIMIT 15""".formatted(
                                literals.drawTimestampFilter("event_time", 90, 365),
                                literals.drawStrings(Category.EVENT_TYPE, 3));
            case CARRIER_DELAYS ->
                """
                    SELECT c.carrier_name, s.service_level, count(*) AS event_count,
                           sum(e.delay_minutes) AS total_delay_minutes, max(s.declared_value) AS maximum_value
                    FROM tracking_events e
                    JOIN shipments s ON s.shipment_id = e.shipment_id
                    JOIN carriers c ON c.carrier_id = s.carrier_id
                    WHERE %s
                      AND s.weight_kg >= %s
                    GROUP BY c.carrier_name, s.service_level
                    ORDER BY total_delay_minutes DESC NULLS LAST, c.carrier_name, s.service_level
                    LIMIT 25""".formatted(literals.drawTimestampFilter("e.event_time", 450, 720), literals.drawInteger(1, 2000));
            case SCAN_COUNT_HISTOGRAM ->
                """
                    SELECT scan_count, count(*) AS shipment_count, max(total_delay) AS maximum_delay
                    FROM (SELECT shipment_id, count(*) AS scan_count, sum(delay_minutes) AS total_delay
                          FROM tracking_events
                          WHERE %s
                            AND scanner_serial NOT LIKE '%%%02d'
                          GROUP BY shipment_id) AS per_shipment
                    GROUP BY scan_count
                    ORDER BY scan_count""".formatted(literals.drawTimestampFilter("event_time", 450, 720), literals.drawInteger(0, 99));
            case CUSTOMER_REVENUE ->
                """
                    SELECT u.customer_id, u.customer_name, count(*) AS charge_count,
                           sum(c.amount - coalesce(c.discount_amount, 0)) AS net_revenue
                    FROM shipments s
                    JOIN charges c ON c.shipment_id = s.shipment_id
                    JOIN customers u ON u.customer_id = s.customer_id
                    WHERE %s
                      AND u.country_code <> %s
                      AND c.amount >= %s
                    GROUP BY u.customer_id, u.customer_name
                    ORDER BY net_revenue DESC, u.customer_id
                    LIMIT 25""".formatted(
                                literals.drawDateFilter("s.ship_date", 450, 720),
                                literals.drawStrings(Category.COUNTRY_CODE, 1),
                                literals.drawInteger(1, 200));
        };
    }
}
