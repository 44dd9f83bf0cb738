//! Finds the whole layout of a serde type, by posing as a deserializer and noting what the type asks for.
//!
//! One pass builds one value, and so sees one variant of each enum on its way. Passes are repeated until every variant has
//! been seen, and choose the variants that lead to those still unseen. The values that showed something new become the seeds for fuzzing.
//!
//! `serde-reflection` works in the same way, but tells types apart by their bare names. It would take `Range<u32>` and
//! `Range<u64>`, or two structs called `Header`, for one type.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};

use crate::layout::{Definition, Layout, Member, ROOT};

const MAX_PASSES: usize = 200_000;
/// Every string gets this value, because some types parse theirs, and a time zone is the most particular of those.
const STRING: &str = "UTC";

type Result<T> = std::result::Result<T, Error>;

pub struct Tracer {
    /// Whether the names of fields and variants are written, as they are in JSON.
    pub names_are_written: bool,
    layout: Layout,
    /// The name that each Rust type has in the layout.
    names: BTreeMap<(&'static str, bool), String>,
    /// The variants of each enum that have not been seen yet.
    unseen: BTreeMap<String, Vec<usize>>,
    /// For each enum, the enums that have been met inside each of its variants.
    enclosed: BTreeMap<String, BTreeMap<usize, BTreeSet<String>>>,
    /// The enums that the present pass is inside of, and the variant of each.
    choices: Vec<(String, usize)>,
    /// The definitions that the present pass is inside of.
    path: Vec<String>,
    /// The words of the member that is being traced.
    shape: Vec<String>,
    variants_seen: usize,
    random: StdRng,
}

impl Tracer {
    pub fn new() -> Self {
        Self {
            names_are_written: false,
            layout: Layout::default(),
            names: BTreeMap::new(),
            unseen: BTreeMap::new(),
            enclosed: BTreeMap::new(),
            choices: Vec::new(),
            path: Vec::new(),
            shape: Vec::new(),
            variants_seen: 0,
            random: StdRng::seed_from_u64(0),
        }
    }

    /// Returns the shape of `T`, and values that together have all the variants that no earlier type had.
    pub fn trace<T: DeserializeOwned>(&mut self) -> (Vec<String>, Vec<T>) {
        let mut samples = Vec::new();
        for _ in 0..MAX_PASSES {
            let seen_before = self.variants_seen;
            let value = T::deserialize(&mut *self);
            let value = value.unwrap_or_else(|error| panic!("cannot trace {:?}: {error}", self.path));
            let shape = std::mem::take(&mut self.shape);
            if samples.is_empty() || self.variants_seen > seen_before {
                samples.push(value);
            }
            if self.unseen.values().all(Vec::is_empty) {
                return (shape, samples);
            }
        }
        panic!("some variants of {} were never reached: {:?}", type_name::<T>(), self.unseen)
    }

    pub fn finish(mut self, parts: Vec<Member>) -> Layout {
        self.layout.definitions.insert(ROOT.to_owned(), Definition { is_enum: false, members: parts });
        self.layout
    }

    fn say(&mut self, word: &str) {
        self.shape.push(word.to_owned());
    }

    /// Inside a type that holds itself, collections are left empty so that the value ends, and nothing is noted.
    fn is_recursing(&self) -> bool {
        self.path.iter().enumerate().any(|(depth, name)| self.path[..depth].contains(name))
    }

    /// A variant of this enum that holds an enum with unseen variants.
    fn promising_variant(&mut self, name: &str) -> Option<usize> {
        let is_unfinished = |inner: &String| !self.unseen[inner].is_empty();
        let promising = self.enclosed.get(name)?.iter().filter(|(_, inner)| inner.iter().any(is_unfinished));
        promising.map(|(&index, _)| index).choose(&mut self.random)
    }

    fn name_of<T>(&mut self, short_name: &str) -> String {
        let key = (type_name::<T>(), self.names_are_written);
        if !self.names.contains_key(&key) {
            let numbered = (2..).map(|number| format!("{short_name}#{number}"));
            let mut candidates = std::iter::once(short_name.to_owned()).chain(numbered);
            let free = candidates.find(|name| !self.names.values().any(|taken| taken == name));
            self.names.insert(key, free.expect("the numbers do not run out"));
        }
        self.names[&key].clone()
    }

    /// Traces one field or variant, apart from the member that holds it.
    fn member<T>(&mut self, name: &str, trace: impl FnOnce(&mut Self) -> Result<T>) -> Result<(T, Member)> {
        let written_name = self.names_are_written.then(|| format!("'{name}'"));
        let outer = std::mem::replace(&mut self.shape, Vec::from_iter(written_name));
        let value = trace(self)?;
        Ok((value, Member { name: name.to_owned(), shape: std::mem::replace(&mut self.shape, outer) }))
    }

    fn structure<'de, V: Visitor<'de>>(&mut self, name: String, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.say(&name);
        self.path.push(name.clone());
        let mut access = Fields { tracer: self, names: fields.iter(), members: Vec::new() };
        let value = visitor.visit_seq(&mut access)?;
        let members = access.members;
        if !self.is_recursing() {
            self.layout.definitions.insert(name, Definition { is_enum: false, members });
        }
        self.path.pop();
        Ok(value)
    }
}

macro_rules! scalars {
    ($($method:ident $word:literal $visit:ident($($value:expr)?);)*) => {
        $(fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            self.say($word);
            visitor.$visit($($value)?)
        })*
    };
}

impl<'de> Deserializer<'de> for &mut Tracer {
    type Error = Error;

    scalars! {
        deserialize_bool "bool" visit_bool(true);
        deserialize_i8 "i8" visit_i8(1);
        deserialize_i16 "i16" visit_i16(1);
        deserialize_i32 "i32" visit_i32(1);
        deserialize_i64 "i64" visit_i64(1);
        deserialize_i128 "i128" visit_i128(1);
        deserialize_u8 "u8" visit_u8(1);
        deserialize_u16 "u16" visit_u16(1);
        deserialize_u32 "u32" visit_u32(1);
        deserialize_u64 "u64" visit_u64(1);
        deserialize_u128 "u128" visit_u128(1);
        deserialize_f32 "f32" visit_f32(1.0);
        deserialize_f64 "f64" visit_f64(1.0);
        deserialize_char "char" visit_char('a');
        deserialize_str "string" visit_str(STRING);
        deserialize_string "string" visit_str(STRING);
        deserialize_bytes "bytes" visit_bytes(&[1]);
        deserialize_byte_buf "bytes" visit_bytes(&[1]);
        deserialize_unit "unit" visit_unit();
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.say("option");
        if self.is_recursing() { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.say("list");
        visitor.visit_seq(Elements { left: usize::from(!self.is_recursing()), tracer: self })
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.say("map");
        visitor.visit_map(Elements { left: usize::from(!self.is_recursing()), tracer: self })
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value> {
        self.say("(");
        let value = visitor.visit_seq(Elements { left: len, tracer: self });
        self.say(")");
        value
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &'static str, len: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        let name = self.name_of::<V::Value>(name);
        self.structure(name, fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        let name = self.name_of::<V::Value>(name);
        self.say(&name);
        self.path.push(name.clone());
        self.layout.definitions.entry(name.clone()).or_insert_with(|| {
            let members = variants.iter().map(|name| Member { name: (*name).to_owned(), shape: Vec::new() });
            Definition { is_enum: true, members: members.collect() }
        });
        let is_recursing = self.is_recursing();
        let unseen = self.unseen.entry(name.clone()).or_insert_with(|| (0..variants.len()).collect());
        let new_variant = if is_recursing { None } else { unseen.pop() };
        let mut wanted = new_variant;
        if !is_recursing {
            for (outer, index) in &self.choices {
                self.enclosed.entry(outer.clone()).or_default().entry(*index).or_default().insert(name.clone());
            }
            wanted = wanted.or_else(|| self.promising_variant(&name));
        }
        let index = wanted.unwrap_or_else(|| self.random.random_range(0..variants.len()));
        self.choices.push((name.clone(), index));
        let path = format!("{name}.{}", variants[index]);
        let (value, member) =
            self.member(variants[index], |tracer| visitor.visit_enum(Variant { tracer, index, path }))?;
        self.choices.pop();
        if new_variant.is_some() {
            self.variants_seen += 1;
            self.layout.definitions.get_mut(&name).expect("it was defined above").members[index] = member;
        }
        self.path.pop();
        Ok(value)
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(de::Error::custom("the type has no fixed layout"))
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        self.names_are_written
    }
}

/// The elements of a tuple, a list or a map.
struct Elements<'a> {
    tracer: &'a mut Tracer,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.tracer).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.tracer)
    }
}

struct Fields<'a> {
    tracer: &'a mut Tracer,
    names: std::slice::Iter<'a, &'a str>,
    members: Vec<Member>,
}

impl<'de> de::SeqAccess<'de> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(name) = self.names.next() else { return Ok(None) };
        let (value, member) = self.tracer.member(name, |tracer| seed.deserialize(tracer))?;
        // A field that asks for nothing does not exist in the version that is being traced.
        if member.shape.len() > usize::from(self.tracer.names_are_written) {
            self.members.push(member);
        }
        Ok(Some(value))
    }
}

struct Variant<'a> {
    tracer: &'a mut Tracer,
    index: usize,
    /// The name under which its fields are defined, if it has named ones.
    path: String,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(U32Deserializer::new(self.index as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value> {
        self.tracer.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Result<V::Value> {
        self.tracer.structure(self.path, fields, visitor)
    }
}
