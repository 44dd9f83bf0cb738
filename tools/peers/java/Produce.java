import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Sends the feed's files to Kafka as Avro. Its arguments are Kafka's address, a number of threads and the feed's folder.
 *
 * <pre>
 * create TABLE PARTITIONS KINDS    makes a topic; KINDS has a letter for each column: number, text, stamp of time or flag
 * send TABLE...                    sends those tables' files
 * </pre>
 *
 * Each line is answered with the end offsets of all partitions, in the order of their creation. A row goes to the partition
 * that its first column names, and gets one more column, a rising version. One thread owns each partition, which keeps the order.
 */
public class Produce {
    record Topic(String name, String kinds, long[] ends) {}

    record Batch(Topic topic, byte[] text, long firstVersion) {}

    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "batch.size", 1 << 18, "linger.ms", 10);
        List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
        for (int thread = 0; thread < Integer.parseInt(arguments[1]); thread++) {
            producers.add(new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()));
        }
        ExecutorService threads = Executors.newFixedThreadPool(producers.size());
        Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", arguments[0]));
        Map<String, Topic> topics = new LinkedHashMap<>();
        // Pinot wants a time column, and the version serves as one.
        long version = System.currentTimeMillis() * 1000;

        BufferedReader requests = new BufferedReader(new InputStreamReader(System.in));
        try {
            for (String line; (line = requests.readLine()) != null; ) {
                String[] words = line.split(" ");
                if (words[0].equals("create")) {
                    int partitions = Integer.parseInt(words[2]);
                    admin.createTopics(List.of(new NewTopic(words[1], partitions, (short) 1))).all().get();
                    topics.put(words[1], new Topic(words[1], words[3], new long[partitions]));
                } else {
                    List<Batch> batches = new ArrayList<>();
                    for (int word = 1; word < words.length; word++) {
                        byte[] text = Files.readAllBytes(Path.of(arguments[2], words[word]));
                        batches.add(new Batch(topics.get(words[word]), text, version));
                        version += text.length;
                    }
                    List<Callable<Void>> shares = new ArrayList<>();
                    for (int thread = 0; thread < producers.size(); thread++) {
                        int own = thread;
                        shares.add(() -> send(producers.get(own), batches, own, producers.size()));
                    }
                    for (Future<Void> share : threads.invokeAll(shares)) share.get();
                }
                StringJoiner reply = new StringJoiner(" ");
                for (Topic topic : topics.values()) {
                    for (long end : topic.ends) reply.add(Long.toString(end));
                }
                System.out.println(reply);
            }
        } catch (Exception error) {
            fail(error);
        }
        Runtime.getRuntime().halt(0);
    }

    static Void send(KafkaProducer<byte[], byte[]> producer, List<Batch> batches, int own, int threads) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        BinaryEncoder avro = EncoderFactory.get().binaryEncoder(bytes, null);
        for (Batch batch : batches) {
            byte[] text = batch.text;
            for (int at = 0; at < text.length; ) {
                int partition = (int) (number(text, at, endOfField(text, at)) % batch.topic.ends.length);
                if (partition % threads != own) {
                    while (text[at++] != '\n') {}
                    continue;
                }
                at = encode(text, at, batch.topic.kinds, avro);
                avro.writeLong(batch.firstVersion + at);
                avro.flush();
                producer.send(new ProducerRecord<>(batch.topic.name, partition, null, bytes.toByteArray()), (_, error) -> {
                    if (error != null) fail(error);
                });
                bytes.reset();
                batch.topic.ends[partition]++;
            }
        }
        producer.flush();
        return null;
    }

    /** Returns where the next row begins. */
    static int encode(byte[] text, int at, String kinds, BinaryEncoder avro) throws IOException {
        for (int column = 0; column < kinds.length(); column++) {
            int end = endOfField(text, at);
            switch (kinds.charAt(column)) {
                case 'n' -> avro.writeLong(number(text, at, end));
                case 's' -> avro.writeLong(micros(text, at, end));
                case 'f' -> avro.writeBoolean(text[at] == '1');
                default -> avro.writeBytes(text, at, end - at);
            }
            at = end + 1;
        }
        return at;
    }

    static int endOfField(byte[] text, int at) {
        while (text[at] != '\t' && text[at] != '\n') at++;
        return at;
    }

    static long number(byte[] text, int at, int end) {
        if (text[at] == '-') return -number(text, at + 1, end);
        long number = 0;
        while (at < end) number = number * 10 + text[at++] - '0';
        return number;
    }

    /** Of a time such as 2026-12-01 09:30:00.25. */
    static long micros(byte[] text, int at, int end) {
        int year = (int) number(text, at, at + 4), month = (int) number(text, at + 5, at + 7), day = (int) number(text, at + 8, at + 10);
        long time = LocalDate.of(year, month, day).toEpochDay() * 24 + number(text, at + 11, at + 13);
        time = (time * 60 + number(text, at + 14, at + 16)) * 60 + number(text, at + 17, at + 19);
        for (int digit = at + 20; digit < at + 26; digit++) time = time * 10 + (digit < end ? text[digit] - '0' : 0);
        return time;
    }

    static void fail(Exception error) {
        error.printStackTrace();
        Runtime.getRuntime().halt(1);
    }
}
