//! Holds each stored or sent format to its record in `tests/formats/`. Only tests use this crate.
//!
//! A crate lists its formats in a test module called `formats`:
//!
//! ```ignore
//! #[test]
//! fn raft_vote() {
//!     Record::stored("raft-vote").envelope::<Vote>(VOTE).check();
//! }
//! ```
//!
//! That one test fails in three cases:
//!
//! 1. The layout differs from the one that is recorded for the present version.
//! 2. The format is stored, and this build would not read one of its older versions.
//! 3. A decoder panics or over-allocates on damaged input. So whatever is recorded is also fuzzed.
//!
//! `make formats` records a new version, or again one that is not released. `docs/formats.md` says when and how to raise one.

#[cfg(test)]
mod core_formats;
mod history;
#[cfg(test)]
mod inventory;
mod layout;
#[cfg(test)]
mod tests;
mod trace;

use std::fmt::{Debug, Display};

use serde::Serialize;
use serde::de::DeserializeOwned;
use silt_core::Result;
use silt_core::envelope::Format;
use silt_core::version::{self, DATA_VERSION, PROTOCOL_VERSION, RELEASED_DATA_VERSION};
use silt_host::rpc::Request;

use self::history::{History, Version};
use self::layout::{Layout, Match, Member};
use self::trace::Tracer;

/// The environment variable that `make formats` sets.
const RECORD: &str = "SILT_RECORD_FORMATS";

/// The parts of a format, or of several that belong together. Their order does not matter.
#[must_use = "call `check`"]
pub struct Record {
    path: String,
    is_stored: bool,
    parts: Vec<Part>,
}

struct Part {
    name: String,
    contents: Contents,
}

/// Returns whether the bytes decode to what was expected.
type Decoder = Box<dyn Fn(&[u8]) -> bool>;
/// Returns the shape of a type, and some of its values, encoded.
type Trace = fn(&mut Tracer) -> (Vec<String>, Vec<Vec<u8>>);

enum Contents {
    Type { trace: Trace, decode: Decoder },
    Sample { bytes: Vec<u8>, decode: Decoder },
    Constant(String),
}

impl Record {
    /// For bytes that outlive the process that wrote them, which all later builds must read.
    pub fn stored(name: &str) -> Self {
        Self { path: format!("tests/formats/stored/{name}.txt"), is_stored: true, parts: Vec::new() }
    }

    /// For bytes that only a build of the same versions reads: messages, and files that a restart discards.
    pub fn sent(name: &str) -> Self {
        Self { path: format!("tests/formats/sent/{name}.txt"), is_stored: false, parts: Vec::new() }
    }

    /// An envelope that holds a `T`, or starts with one.
    pub fn envelope<T: Serialize + DeserializeOwned>(self, format: Format) -> Self {
        self.postcard::<T>(&format.magic.escape_ascii().to_string())
    }

    /// A request and its reply.
    pub fn request<R: Request>(self) -> Self {
        self.postcard::<R>(R::METHOD).postcard::<R::Reply>(&format!("{}.reply", R::METHOD))
    }

    pub fn postcard<T: Serialize + DeserializeOwned>(self, name: &str) -> Self {
        let trace: Trace = |tracer| {
            tracer.names_are_written = false;
            let (shape, values) = tracer.trace::<T>();
            (shape, values.iter().map(|value| postcard::to_stdvec(value).expect("it can be encoded")).collect())
        };
        let decode: fn(&[u8]) -> bool = |bytes| matches!(postcard::take_from_bytes::<T>(bytes), Ok((_, [])));
        self.with(name, Contents::Type { trace, decode: Box::new(decode) })
    }

    /// In JSON the names of fields and variants are part of the format.
    pub fn json<T: Serialize + DeserializeOwned>(self, name: &str) -> Self {
        let trace: Trace = |tracer| {
            tracer.names_are_written = true;
            let (shape, values) = tracer.trace::<T>();
            (shape, values.iter().map(|value| serde_json::to_vec(value).expect("it can be encoded")).collect())
        };
        let decode: fn(&[u8]) -> bool = |bytes| serde_json::from_slice::<T>(bytes).is_ok();
        self.with(name, Contents::Type { trace, decode: Box::new(decode) })
    }

    /// Golden bytes, for an encoding that is written by hand. `bytes` is what this build makes of `value`. Those bytes,
    /// and the ones recorded under this name for older versions, must all decode to it.
    pub fn sample<T: PartialEq + Debug + 'static>(
        self,
        name: &str,
        value: T,
        bytes: impl Into<Vec<u8>>,
        decode: impl Fn(&[u8]) -> Result<T> + 'static,
    ) -> Self {
        let decode = Box::new(move |bytes: &[u8]| decode(bytes).is_ok_and(|decoded| decoded == value));
        self.with(name, Contents::Sample { bytes: bytes.into(), decode })
    }

    /// Something else that the meaning of the bytes depends on.
    pub fn constant(self, name: &str, value: impl Display) -> Self {
        self.with(name, Contents::Constant(format!("={value}").replace([' ', ',', '\n'], "_")))
    }

    #[track_caller]
    pub fn check(self) {
        let is_recording = std::env::var_os(RECORD).is_some();
        let committed = if is_recording { History::committed(&self.path) } else { None };
        let history = committed.unwrap_or_else(|| History::on_disk(&self.path));
        let version = if self.is_stored { vec![DATA_VERSION] } else { vec![DATA_VERSION, PROTOCOL_VERSION] };
        match self.verify(history, version, is_recording) {
            Ok(history) if is_recording => history.save(&self.path),
            Ok(_) => self.fuzz(),
            Err(complaint) => panic!("{}: {complaint}\ndocs/formats.md has the steps.", self.path),
        }
    }

    fn with(mut self, name: &str, contents: Contents) -> Self {
        let place = self.parts.binary_search_by(|part| part.name.as_str().cmp(name));
        self.parts.insert(place.expect_err("two parts have one name"), Part { name: name.to_owned(), contents });
        self
    }

    /// Returns the history as it should be recorded: with the present version, under the present names.
    fn verify(&self, History(mut layouts): History, version: Version, may_add: bool) -> Result<History, String> {
        let present = self.layout(version[0]);
        if let Some((_, recorded)) = layouts.pop_if(|(latest, _)| *latest == version) {
            let is_open = version[0] > RELEASED_DATA_VERSION;
            let number = if self.is_stored { "DATA_VERSION" } else { "PROTOCOL_VERSION" };
            let advice = if is_open { "Run".to_owned() } else { format!("Raise {number}, and then run") };
            if !(is_open && may_add) {
                present
                    .compare(&recorded, Match::Exactly)
                    .map_err(|difference| format!("the format has changed: {difference}.\n{advice} `make formats`."))?;
            }
        } else if let Some((latest, _)) = layouts.last().filter(|(latest, _)| *latest > version) {
            return Err(format!("version {latest:?} is recorded, and versions never go back."));
        } else if !may_add {
            return Err(format!("version {version:?} is not recorded yet. Run `make formats`."));
        }
        if !self.is_stored {
            layouts.clear();
        }
        for (older, recorded) in &layouts {
            self.reads(older[0], recorded).map_err(|difference| {
                format!(
                    "data of version {older:?} would be misread: {difference}.\nMark a new field with \
                     `version::since`, and put a new variant last."
                )
            })?;
        }
        layouts.push((version, present));
        Ok(History(layouts))
    }

    /// The layout that this build expects of data in the given version.
    fn layout(&self, data_version: u16) -> Layout {
        let mut tracer = Tracer::new();
        let member = |part: &Part| {
            let shape = match &part.contents {
                Contents::Type { trace, .. } => version::reading_as(data_version, || trace(&mut tracer).0),
                Contents::Sample { bytes, .. } => vec![to_hex(bytes)],
                Contents::Constant(value) => vec![value.clone()],
            };
            Member { name: part.name.clone(), shape }
        };
        let parts = self.parts.iter().map(member).collect();
        tracer.finish(parts)
    }

    fn reads(&self, data_version: u16, recorded: &Layout) -> Result<(), String> {
        let expected = self.layout(data_version);
        for old in recorded.parts() {
            let index = self.parts.iter().position(|part| part.name == old.name);
            let index = index.ok_or_else(|| format!("nothing reads {} any more", old.name))?;
            match &self.parts[index].contents {
                Contents::Sample { decode, .. } if decode(&from_hex(&old.shape[0])) => {}
                Contents::Sample { .. } => return Err(format!("the sample {} decodes differently", old.name)),
                _ => expected.compare_part(&expected.parts()[index], recorded, old)?,
            }
        }
        Ok(())
    }

    /// The first byte of an input chooses the decoder, because libFuzzer can drive only one target in a process.
    fn fuzz(&self) {
        let (mut examples, mut decoders, mut tracer) = (Vec::new(), Vec::new(), Tracer::new());
        for part in &self.parts {
            let (valid, decode) = match &part.contents {
                Contents::Type { trace, decode } => (trace(&mut tracer).1, decode),
                Contents::Sample { bytes, decode } => (vec![bytes.clone()], decode),
                Contents::Constant(_) => continue,
            };
            assert!(valid.iter().all(|bytes| decode(bytes)), "{} does not read what it writes", part.name);
            let selector = u8::try_from(decoders.len()).expect("a record has at most 256 decoders");
            examples.extend(valid.iter().map(|bytes| [&[selector], &bytes[..]].concat()));
            decoders.push(decode);
        }
        silt_fuzz::fuzz(&examples, |input| {
            let Some((&selector, bytes)) = input.split_first() else { return };
            let decode = decoders[usize::from(selector) % decoders.len()];
            decode(bytes);
            decode(&silt_fuzz::reseal(bytes));
        });
    }
}

fn to_hex(bytes: &[u8]) -> String {
    bytes.iter().fold(String::from("0x"), |text, byte| text + &format!("{byte:02x}"))
}

fn from_hex(text: &str) -> Vec<u8> {
    let byte = |at: usize| u8::from_str_radix(&text[at..at + 2], 16).expect("a sample is hexadecimal");
    (2..text.len()).step_by(2).map(byte).collect()
}
