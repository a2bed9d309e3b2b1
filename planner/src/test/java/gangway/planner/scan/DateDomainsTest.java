package gangway.planner.scan;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.text.TextCodec;
import gangway.expression.value.DateTimes;
import gangway.planner.TestExpressions;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DateDomainsTest {
    private static final List<DataType> TYPES = List.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMPTZ);

    /** Sao Paulo changed its offset at midnight until 2019. */
    private static final List<String> ZONES = List.of("UTC", "+5.5", "America/Sao_Paulo", "Europe/Berlin");

    /** Every condition rejects all of June 2018. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "date_trunc('month', $1) = DATE '2018-11-01'",
                "date_trunc('month', $1) = DATE '2018-11-02'",
                "date_trunc('week', $1)::date BETWEEN '2018-02-13' AND '2018-03-26'",
                "date_trunc('hour', $1) > '2018-10-28 02:00'",
                "$1::date IN ('2018-02-17', '2018-11-04')",
                "extract(year FROM $1) IN (2017, 2019)",
                "extract(year FROM $1) = 2018 AND extract(month FROM $1) IN (2, 11)",
                "date_part('quarter', $1) = 4 AND $1 >= '2018-01-01' AND $1 < '2019-01-01'",
                "extract(epoch FROM $1) >= 1540000000.5",
                "to_char($1, 'YYYY-MM') = '2018-11'",
                "to_char($1, 'YYYYMM') BETWEEN '201712' AND '201802'",
                "to_char($1, 'YYYY-MM-DD') LIKE '2018-1%'",
                "left($1::text, 4) = '2019'",
                "DATE '2018-12-31' - $1::date <= 57",
                "$1 + interval '36 hours' < '2018-02-19'",
                "($1 AT TIME ZONE 'Asia/Tokyo')::date = '2018-11-04'",
                "$1 BETWEEN '2017-12-01' AND '2017-12-31' OR $1 BETWEEN '2018-12-01' AND '2018-12-31'"
            })
    void derivesAnEquivalentPredicateThatPrunes(String condition) {
        for (DataType type : TYPES) {
            for (String zone : ZONES) {
                SessionValues session = TestExpressions.createSession(zone);
                EvaluationContext context = () -> session;
                Expression predicate = TestExpressions.analyzeExpression(condition, List.of(type), context);
                SplitPredicate split = DateDomains.deriveDomains(SplitPredicate.split(predicate), context);
                assertThat(split.domains()).as("%s in %s", type, zone).containsKey(0);
                Predicate<Object> domain = split.domains().get(0).toPredicate();
                TextCodec codec = TextCodec.forType(type, session);
                assertThat(domain).as("%s in %s", type, zone).rejects(codec.parseValue("2018-06-15"));

                Evaluator original = Evaluator.compile(predicate, context);
                Evaluator residual = Evaluator.compile(Expressions.combineConjuncts(split.residual()), context);
                assertThat(listValues(type, codec)
                                .filter(value -> isAccepted(original, value)
                                        != (domain.test(value) && isAccepted(residual, value))))
                        .as("%s in %s", type, zone)
                        .isEmpty();
            }
        }
    }

    /** Returns each day, or the instants on both sides of each half hour, of 15 months, and dates that have the same digits. */
    private static LongStream listValues(DataType type, TextCodec codec) {
        long step = type.equals(DataType.DATE) ? 1 : 30 * DateTimes.MICROS_PER_MINUTE;
        long end = (Long) codec.parseValue("2019-02-01");
        return LongStream.concat(
                LongStream.iterate((Long) codec.parseValue("2017-11-01"), value -> value < end, value -> value + step)
                        .flatMap(value -> LongStream.of(value - 1, value)),
                Stream.of("2018-11-15 BC", "20181-01-15", "20190-01-15")
                        .mapToLong(text -> (Long) codec.parseValue(text)));
    }

    private static boolean isAccepted(Evaluator condition, long value) {
        return ((LongVector) condition.evaluate(new Batch(1, new LongVector(new long[] {value}, null)))).values()[0]
                != 0;
    }
}
