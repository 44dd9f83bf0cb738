//! Random writes and schema changes.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use silt_core::{Class, Column, ColumnId, ColumnType, Numeric, Schema, Value};
use silt_log::Alteration;

use super::{Row, Write};

pub fn random_write(random: &mut StdRng, schema: &Schema, keys: i64, step: u32) -> Write {
    let kind = [Write::Upsert, Write::Upsert, Write::Merge, Write::Delete].choose(random).unwrap();
    let mut values = Row::from([(ColumnId(1), Value::Int(random.random_range(0..keys)))]);
    for column in &schema.columns[1..] {
        let number = random.random_range(-20..20);
        let value = match column.ty.class() {
            // Versions rise on the whole, but many arrive late.
            _ if schema.version_column == Some(column.id) => Value::Int(i64::from(step) + 2 * number),
            _ if random.random_bool(0.3) => continue,
            _ if random.random_bool(0.1) => Value::Null,
            Class::Int => Value::Int(number),
            Class::Float => Value::Float(number as f64 / 2.0),
            Class::Decimal => Value::Decimal(number.into()),
            Class::Numeric => Value::from(&Numeric::new(number.into(), (step % 3) as u16)),
            Class::Bytes => Value::Bytes(format!("text {number}").into()),
        };
        values.insert(column.id, value);
    }
    kind(values)
}

pub fn random_alteration(random: &mut StdRng, schema: &Schema, step: u32) -> Alteration {
    let wider = [ColumnType::BigInt, ColumnType::Double, ColumnType::Numeric { precision: 20, scale: 2 }];
    let others: Vec<_> = schema.columns.iter().filter(|column| column.nullable).collect();
    match (others.choose(random), random.random_range(0..3)) {
        (Some(column), 0) => Alteration::DropColumn { name: column.name.clone(), if_exists: false },
        (Some(column), 1) if column.ty == ColumnType::Int => {
            Alteration::WidenColumn { name: column.name.clone(), to: *wider.choose(random).unwrap() }
        }
        _ => {
            let column = Column::new(ColumnId::ZERO, format!("c{step}"), ColumnType::Int);
            Alteration::AddColumn {
                column: Column { backfill: Value::Int(step.into()), ..column },
                if_not_exists: false,
            }
        }
    }
}
