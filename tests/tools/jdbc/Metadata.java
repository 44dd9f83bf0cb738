import java.sql.*;
import java.util.*;

/** Prints what JDBC's metadata calls say of the schema `shop`, and then writes and reads a table. */
public class Metadata {
    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            describe(connection.getMetaData());
            writeAndRead(connection);
        }
    }

    static void describe(DatabaseMetaData meta) throws SQLException {
        print("schemas", meta.getSchemas(null, "sho%"));
        print("tables", meta.getTables(null, "shop", "%", null));
        print("columns", meta.getColumns(null, "shop", "%", "%"));
        print("keys", meta.getPrimaryKeys(null, "shop", "orders"));
        // An index's kind and statistics differ.
        print("indexes", meta.getIndexInfo(null, "shop", "orders", false, true), "TYPE", "ASC_OR_DESC", "CARDINALITY", "PAGES");
        print("best row", meta.getBestRowIdentifier(null, "shop", "orders", 0, false));
        print("imported", meta.getImportedKeys(null, "shop", "orders"));
        print("exported", meta.getExportedKeys(null, "shop", "orders"));
        print("table privileges", meta.getTablePrivileges(null, "shop", "orders"));
        print("column privileges", meta.getColumnPrivileges(null, "shop", "orders", "amount"));
        print("functions", meta.getFunctions(null, "shop", "%"));
        print("function columns", meta.getFunctionColumns(null, "shop", "%", "%"));
        print("procedures", meta.getProcedures(null, "shop", "%"));
        print("types", meta.getUDTs(null, "shop", "nothing", null));
        System.out.println(values(meta.getCatalogs(), "TABLE_CAT").contains("silt"));
        System.out.println(values(meta.getTypeInfo(), "TYPE_NAME").containsAll(List.of("int4", "_int4", "jsonb", "serial")));
        System.out.println(meta.getSQLKeywords().contains("ilike"));
        System.out.println(meta.getMaxColumnNameLength() + " " + meta.getMaxColumnsInIndex());
        System.out.println(meta.getDefaultTransactionIsolation() + " " + meta.getConnection().getSchema());
    }

    static void writeAndRead(Connection connection) throws SQLException {
        Statement statement = connection.createStatement();
        statement.execute("CREATE TABLE scratch.t (id SERIAL PRIMARY KEY, name TEXT, sizes INT[])");
        connection.setAutoCommit(false);
        String sql = "INSERT INTO scratch.t (name, sizes) VALUES (?, ?)";
        PreparedStatement insert = connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS);
        for (int row = 0; row < 10; row++) {
            insert.setString(1, "row " + row);
            insert.setArray(2, connection.createArrayOf("int4", new Integer[] {row, null}));
            insert.addBatch();
        }
        insert.executeBatch();
        print("generated", insert.getGeneratedKeys());
        connection.commit();
        statement.setFetchSize(3);
        print("written", statement.executeQuery("SELECT * FROM scratch.t ORDER BY id"));
        ResultSet customers = statement.executeQuery("SELECT * FROM shop.customers ORDER BY id");
        ResultSetMetaData columns = customers.getMetaData();
        for (int column = 2; column <= columns.getColumnCount(); column++) {
            System.out.println(columns.getColumnTypeName(column) + " " + columns.getColumnClassName(column));
        }
        print("customers", customers);
        connection.commit();
    }

    static List<String> values(ResultSet rows, String column) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(column));
        }
        return values;
    }

    static void print(String title, ResultSet rows, String... ignored) throws SQLException {
        System.out.println(title);
        while (rows.next()) {
            StringJoiner line = new StringJoiner("|");
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                if (!List.of(ignored).contains(rows.getMetaData().getColumnLabel(column).toUpperCase())) {
                    line.add(rows.getString(column));
                }
            }
            System.out.println(line);
        }
    }
}
