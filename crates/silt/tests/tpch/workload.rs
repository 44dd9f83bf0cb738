//! TPC-H's rows and queries, for the test of their answers and for the benchmark of their speed.

use std::fmt::Display;

use tpchgen::generators::*;
use tpchgen::q_and_a::queries::query;

pub const SCHEMA: &str = include_str!("schema.sql");
pub const TABLES: [&str; 8] = ["region", "nation", "part", "supplier", "partsupp", "customer", "orders", "lineitem"];

/// The specification's validation values. Query 11's fraction depends on the scale.
pub fn parameters(scale: f64) -> [String; 22] {
    [
        "90",
        "15,BRASS,EUROPE",
        "BUILDING,1995-03-15",
        "1993-07-01",
        "ASIA,1994-01-01",
        "1994-01-01,0.06,24",
        "FRANCE,GERMANY",
        "BRAZIL,AMERICA,ECONOMY ANODIZED STEEL",
        "green",
        "1993-10-01",
        &format!("GERMANY,{:.7}", 0.0001 / scale),
        "MAIL,SHIP,1994-01-01",
        "special,requests",
        "1995-09-01",
        "1996-01-01",
        "Brand#45,MEDIUM POLISHED,49,14,23,45,19,3,36,9",
        "Brand#23,MED BOX",
        "300",
        "Brand#12,Brand#23,Brand#34,1,10,20",
        "forest,1994-01-01,CANADA",
        "SAUDI ARABIA",
        "13,31,23,29,30,18,17",
    ]
    .map(str::to_owned)
}

/// The statement that makes query 15's view, and the 22 queries.
pub fn queries(parameters: [String; 22]) -> (String, Vec<String>) {
    let (mut view, mut queries) = (String::new(), Vec::new());
    for (number, parameters) in (1..).zip(parameters) {
        let mut sql = query(number).unwrap().replace("day (3)", "day").replace(":s", "");
        for (index, value) in Vec::from_iter(parameters.split(',')).into_iter().enumerate().rev() {
            sql = sql.replace(&format!(":{}", index + 1), value);
        }
        if let [create, select, _drop, ..] = Vec::from_iter(sql.split(';'))[..] {
            view = create.to_owned();
            sql = select.to_owned();
        }
        // The generator's texts leave out the limits that the specification gives beside them.
        let limit = [(2, 100), (3, 10), (10, 20), (18, 100), (21, 100)].into_iter().find(|it| it.0 == number);
        let limit = limit.map_or(String::new(), |(_, rows)| format!(" LIMIT {rows}"));
        queries.push(sql.trim().trim_end_matches(';').to_owned() + &limit);
    }
    (view, queries)
}

/// One of so many pieces of a table, counted from 1, as lines of values between bars.
pub fn text(table: &str, scale: f64, piece: i32, pieces: i32) -> String {
    fn lines(rows: impl Iterator<Item = impl Display>) -> String {
        rows.map(|row| row.to_string().trim_end_matches('|').to_owned() + "\n").collect()
    }
    match table {
        "region" => lines(RegionGenerator::new(scale, piece, pieces).iter()),
        "nation" => lines(NationGenerator::new(scale, piece, pieces).iter()),
        "part" => lines(PartGenerator::new(scale, piece, pieces).iter()),
        "supplier" => lines(SupplierGenerator::new(scale, piece, pieces).iter()),
        "partsupp" => lines(PartSuppGenerator::new(scale, piece, pieces).iter()),
        "customer" => lines(CustomerGenerator::new(scale, piece, pieces).iter()),
        "orders" => lines(OrderGenerator::new(scale, piece, pieces).iter()),
        "lineitem" => lines(LineItemGenerator::new(scale, piece, pieces).iter()),
        _ => panic!("TPC-H has no table {table}"),
    }
}
