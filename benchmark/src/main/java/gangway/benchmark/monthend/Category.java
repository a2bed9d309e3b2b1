package gangway.benchmark.monthend;

import com.google.common.collect.ImmutableList;

/** The values of a low-cardinality column. A repeated value is proportionally more frequent in the data. */
enum Category {
    REGION("alpine baltic benelux britain danube iberia nordic rhine"),
    TRANSPORT_MODE("road road road rail sea air"),
    SERVICE_LEVEL("standard standard standard standard economy economy express overnight chilled"),
    CHARGE_TYPE("linehaul linehaul linehaul linehaul fuel fuel toll handling customs storage"),
    CURRENCY("EUR EUR EUR EUR GBP GBP USD CHF"),
    TAX_RATE("0.000 0.081 0.190 0.200 0.210"),
    EVENT_TYPE("arrival arrival arrival departure departure departure pickup sorting delivery hold"),
    SEGMENT("retail retail automotive chemicals grocery machinery pharma"),
    COUNTRY_CODE("DE DE DE FR FR GB GB NL PL ES IT SE"),
    CLAIM_REASON("damage damage damage delay delay loss shortage theft");

    private final ImmutableList<String> values;

    Category(String values) {
        this.values = ImmutableList.copyOf(values.split(" "));
    }

    ImmutableList<String> getValues() {
        return values;
    }
}
