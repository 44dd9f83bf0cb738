//! The types that `pg_type` lists, and how the values of those that only the catalogs have are held.
//!
//! An OID is held as a `BIGINT`, a `regclass` as its OID, an `int2vector` as an array, and most others as text. Where such a
//! value behaves differently from what holds it, the plan [marks](SystemType::mark) it with its [`SystemType`].

use std::sync::LazyLock;

use crate::functions::{Function, LazyUdf, Nulls};
use crate::types::PgType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, lit};
use itertools::Itertools;
use silt_core::ColumnType;

/// A row of `pg_type`. The letters and numbers mean what they mean there.
#[derive(Clone)]
pub struct ListedType {
    pub oid: u32,
    pub name: String,
    pub array_oid: u32,
    pub size_bytes: i16,
    pub category: &'static str,
    pub is_preferred: bool,
    pub alignment: &'static str,
    pub storage: &'static str,
    pub collation_oid: u32,
    pub item_oid: u32,
    /// The name and OID of its functions for input, output, receiving and sending. Drivers tell types apart by them.
    pub functions: [(&'static str, u32); 4],
    pub sql_name: String,
}

pub static TYPES: LazyLock<Vec<ListedType>> = LazyLock::new(|| {
    let lines = include_str!("types.txt").lines().filter(|line| !line.starts_with('#'));
    let bases = lines.map(|line| ListedType::parse(line).expect("types.txt is well formed")).collect_vec();
    let arrays = bases.iter().filter(|base| base.array_oid != 0).map(ListedType::array).collect_vec();
    [bases, arrays].concat()
});

impl ListedType {
    fn parse(line: &'static str) -> Option<Self> {
        let mut words = line.splitn(15, ' ');
        let (oid, name, array_oid, size_bytes, category) = words.next_tuple()?;
        let (preferred, alignment, storage, collation_oid, item_oid) = words.next_tuple()?;
        let function =
            |word: &'static str| word.split_once(':').and_then(|(name, oid)| Some((name, oid.parse().ok()?)));
        Some(Self {
            oid: oid.parse().ok()?,
            name: name.to_owned(),
            array_oid: array_oid.parse().ok()?,
            size_bytes: size_bytes.parse().ok()?,
            category,
            is_preferred: preferred == "t",
            alignment,
            storage,
            collation_oid: collation_oid.parse().ok()?,
            item_oid: item_oid.parse().ok()?,
            functions: words.by_ref().take(4).filter_map(function).collect_array()?,
            sql_name: words.next()?.to_owned(),
        })
    }

    fn array(&self) -> Self {
        Self {
            oid: self.array_oid,
            name: format!("_{}", self.name),
            array_oid: 0,
            size_bytes: -1,
            category: if self.category == "P" { "P" } else { "A" },
            is_preferred: false,
            alignment: if self.alignment == "d" { "d" } else { "i" },
            storage: "x",
            collation_oid: self.collation_oid,
            item_oid: self.oid,
            functions: [("array_in", 750), ("array_out", 751), ("array_recv", 2400), ("array_send", 2401)],
            sql_name: format!("{}[]", self.sql_name),
        }
    }

    fn is_array(&self) -> bool {
        self.name.starts_with('_')
    }
}

fn with_oid(oid: u32) -> Option<&'static ListedType> {
    TYPES.iter().find(|ty| ty.oid == oid)
}

pub fn oid_of_short_name(name: &str) -> Option<u32> {
    TYPES.iter().find(|ty| ty.name == name).map(|ty| ty.oid)
}

/// The type that SQL means by this text, such as `pg_catalog.int4`, `VARCHAR(20)` or `double precision[]`.
pub fn oid_of_name(text: &str) -> Option<u32> {
    let text = text.to_lowercase().split(['(', ')']).step_by(2).join(" ").split_whitespace().join(" ");
    let text = text.strip_prefix("pg_catalog.").unwrap_or(&text);
    if let Some(item) = text.strip_suffix("[]") {
        // An array of any number of dimensions has the same type.
        let item = Some(item.trim_end_matches(['[', ']', ' '])).filter(|item| !item.contains('['))?;
        return Some(with_oid(oid_of_name(item)?)?.array_oid).filter(|&oid| oid != 0);
    }
    let name = match text {
        "int" => "int4",
        "decimal" => "numeric",
        "float" => "float8",
        "char" => "bpchar",
        _ => text.trim_matches('"'),
    };
    TYPES.iter().find(|ty| ty.name == name || ty.sql_name == name).map(|ty| ty.oid)
}

/// The type's name in SQL, with what its packed modifier says.
pub fn formatted(oid: i64, modifier: Option<i64>) -> Option<String> {
    let Some(ty) = with_oid(oid.try_into().ok()?) else { return absent_type(oid, modifier) };
    if ty.is_array() {
        return Some(formatted(ty.item_oid.into(), modifier)? + "[]");
    }
    let name = &ty.sql_name;
    Some(match (&*ty.name, modifier) {
        ("numeric", Some(packed @ 4..)) => {
            // The scale has eleven bits, and a sign.
            format!("{name}({},{})", (packed - 4) >> 16, (((packed - 4) & 0x7ff) ^ 0x400) - 0x400)
        }
        ("varchar" | "bpchar", Some(length @ 4..)) => format!("{name}({})", length - 4),
        // Without a length, `character` would be read as `character(1)`.
        ("bpchar", Some(_)) => ty.name.clone(),
        ("timestamp" | "timestamptz" | "time", Some(digits @ 0..)) => name.replacen(' ', &format!("({digits}) "), 1),
        ("interval", Some(packed @ 0..)) => format!("{name}({})", packed & 0xffff),
        ("bool" | "int2" | "int4" | "int8" | "float4" | "float8" | "numeric" | "varchar", _) => name.clone(),
        (_, Some(modifier @ 0..)) => format!("{name}({modifier})"),
        _ => name.clone(),
    })
}

/// Whether PostgreSQL has a built-in type of this name.
pub fn is_built_in(name: &str) -> bool {
    let is_it =
        |line: &str| line.splitn(3, ' ').nth(2).is_some_and(|it| it.eq_ignore_ascii_case(name.trim_end_matches("[]")));
    let is_short = ["timetz", "varbit"].iter().any(|it| it.eq_ignore_ascii_case(name.trim_end_matches("[]")));
    is_short || oid_of_name(name).is_some() || include_str!("absent_types.txt").lines().any(is_it)
}

/// [`formatted`], for a type that only PostgreSQL has.
fn absent_type(oid: i64, modifier: Option<i64>) -> Option<String> {
    let mut types = include_str!("absent_types.txt").lines().filter_map(|line| line.splitn(3, ' ').collect_tuple());
    let is_it = |listed: &str| oid != 0 && listed.parse() == Ok(oid);
    let (_, array_oid, name) = types.find(|&(own, of_array, _)| is_it(own) || is_it(of_array))?;
    let name = match (name, modifier) {
        ("time with time zone", Some(digits @ 0..)) => name.replacen(' ', &format!("({digits}) "), 1),
        (_, Some(length @ 0..)) => format!("{name}({length})"),
        // Without a length, `bit` would be read as `bit(1)`.
        ("bit", Some(_)) => format!("\"{name}\""),
        _ => name.to_owned(),
    };
    Some(if is_it(array_oid) { name + "[]" } else { name })
}

/// The type that holds the values of a catalog's column, and what sets them apart from its other values.
pub fn held_as(oid: u32) -> (PgType, Option<SystemType>) {
    let ty = with_oid(oid).expect("a catalog's column has a listed type");
    if ty.is_array() {
        let (item, system_type) = held_as(ty.item_oid);
        return (PgType { is_array: true, ..item }, system_type);
    }
    let held = match &*ty.name {
        "int2vector" => ColumnType::SmallInt.array().into(),
        "oidvector" => ColumnType::BigInt.array().into(),
        "xid" | "regproc" | "regtype" => ColumnType::BigInt.into(),
        _ => PgType::from_oid(oid).unwrap_or(PgType::TEXT),
    };
    (held, SystemType::named(&ty.name))
}

/// What a value of the catalogs is, beyond its Arrow type. For an array it describes the elements, except as noted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SystemType {
    Oid,
    /// The single letter that PostgreSQL calls `"char"`.
    Char,
    /// An identifier, whose subscripts give its characters, counted from 0.
    Name,
    /// An OID that is written as the name of its object. This is the name of its type, one of [`OID_ALIASES`].
    OidAlias(&'static str),
    /// An array whose subscripts begin at 0, and which is written with spaces, as in `1 2`.
    Vector,
    /// A vector that has been cast to an array. It keeps its subscripts.
    ZeroBased,
}

pub const OID_ALIASES: [&str; 11] = [
    "regclass",
    "regcollation",
    "regconfig",
    "regdictionary",
    "regnamespace",
    "regoper",
    "regoperator",
    "regproc",
    "regprocedure",
    "regrole",
    "regtype",
];

/// `system_type(value, 'name')`, which the planner removes once it has noted the type.
static MARK: LazyUdf = LazyUdf::new(|| {
    Function::udf(
        "system_type",
        Nulls::IfFirstArgumentIs,
        |types| types.first().copied().cloned(),
        |call| call.array(0),
    )
});

impl SystemType {
    pub fn named(name: &str) -> Option<Self> {
        match name {
            "oid" => Some(Self::Oid),
            "char" => Some(Self::Char),
            "name" => Some(Self::Name),
            "int2vector" | "oidvector" => Some(Self::Vector),
            _ => OID_ALIASES.into_iter().find(|alias| *alias == name).map(Self::OidAlias),
        }
    }

    pub fn is_mark(expr: &Expr) -> bool {
        matches!(expr, Expr::ScalarFunction(call) if call.func == *MARK)
    }

    pub fn mark(self, value: Expr) -> Expr {
        let name = match self {
            Self::Oid => "oid",
            Self::Char => "char",
            Self::Name => "name",
            Self::OidAlias(name) => name,
            Self::Vector | Self::ZeroBased => "int2vector",
        };
        MARK.call(vec![value, lit(name)])
    }

    /// If the expression is a mark, this leaves only the marked value, and returns its type.
    pub fn unmark(expr: &mut Expr) -> Option<Self> {
        let Expr::ScalarFunction(call) = expr else { return None };
        let name = call.args.last().filter(|_| call.func == *MARK)?.as_literal();
        let ty = Self::named(name.and_then(ScalarValue::try_as_str)??);
        *expr = call.args.swap_remove(0);
        ty
    }
}
