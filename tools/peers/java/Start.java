import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.StringJoiner;
import org.apache.pinot.common.metrics.ServerGauge;
import org.apache.pinot.common.metrics.ServerMetrics;
import org.apache.pinot.spi.plugin.PluginManager;
import org.apache.pinot.tools.Command;

/**
 * Runs one of Pinot's commands until standard input ends. Pinot's own launcher loads all of them, and so needs every plugin.
 *
 * <p>The first line of input starts the command, and is answered once that is done. Any later line names consumers, and is answered
 * with the offset that each has made visible. Pinot's HTTP interface has those too, but asks Kafka about every partition, which is
 * too dear to poll.
 */
public class Start {
    public static void main(String[] words) throws Exception {
        PrintStream replies = System.out;
        System.setOut(System.err);
        PluginManager.get().init();
        Object command = Class.forName("org.apache.pinot.tools.admin.command." + words[0] + "Command").getConstructor().newInstance();
        new picocli.CommandLine(command).parseArgs(Arrays.copyOfRange(words, 1, words.length));
        BufferedReader requests = new BufferedReader(new InputStreamReader(System.in));
        if (requests.readLine() != null && ((Command) command).execute()) {
            replies.println();
            for (String line; (line = requests.readLine()) != null; ) {
                replies.println(offsets(line.split(" ")));
            }
        }
        Runtime.getRuntime().halt(1);
    }

    static String offsets(String[] consumers) {
        StringJoiner reply = new StringJoiner(" ");
        for (String consumer : consumers) {
            Long offset = ServerMetrics.get().getGaugeValue(ServerGauge.HIGHEST_STREAM_OFFSET_CONSUMED.getGaugeName() + "." + consumer);
            reply.add(offset == null ? "0" : offset.toString());
        }
        return reply.toString();
    }
}
