//! Reading some of a client's messages a second time, and taking back what was answered the first time.

use bytes::{Buf, BytesMut};
use futures::FutureExt;

use super::{BUFFER_BYTES, Client};

/// No more is read ahead in the search for a transaction's end.
const MAX_SEARCHED_BYTES: usize = 2 * BUFFER_BYTES;

pub(super) struct Bookmark {
    /// Its place in the client's input, and a copy of the messages that follow.
    position: u64,
    messages: Vec<u8>,
    unsent_bytes: usize,
}

enum EndSearch {
    EndsAfter(usize),
    NeedsMore,
    Hopeless,
}

impl Client {
    /// Sets a bookmark, if all up to a query for which `is_last` holds has arrived, and is only queries and the data of `COPY`.
    /// Nothing may be read past that query, and nothing is sent, until the bookmark has gone.
    pub fn try_bookmark(&mut self, is_last: impl Fn(&[u8]) -> bool) -> bool {
        loop {
            match search(&self.input, &is_last) {
                EndSearch::EndsAfter(bytes) => {
                    let (position, unsent_bytes) = (self.arrival().statement_end, self.replies.unsent().len());
                    self.bookmark = Some(Bookmark { position, messages: self.input[..bytes].to_vec(), unsent_bytes });
                    return true;
                }
                EndSearch::NeedsMore if self.input.len() < MAX_SEARCHED_BYTES => {
                    if self.intake.read_more(&mut self.socket, &mut self.input).now_or_never() != Some(true) {
                        return false;
                    }
                }
                EndSearch::NeedsMore | EndSearch::Hopeless => return false,
            }
        }
    }

    /// Whether what is being answered may yet be taken back.
    pub fn is_tentative(&self) -> bool {
        self.bookmark.is_some()
    }

    pub fn drop_bookmark(&mut self) {
        self.bookmark = None;
    }

    pub fn rewind(&mut self) {
        let Bookmark { position, messages, unsent_bytes } = self.bookmark.take().expect("a bookmark has been set");
        let mut input = BytesMut::from(&messages[..(self.arrival().statement_end - position) as usize]);
        input.extend_from_slice(&self.input);
        self.input = input;
        self.copy_bytes_left = 0;
        self.refused_bytes_left = 0;
        self.replies.truncate_unsent(unsent_bytes);
    }
}

fn search(input: &[u8], is_last: impl Fn(&[u8]) -> bool) -> EndSearch {
    let mut rest = input;
    while let (Ok(tag), Ok(length)) = (rest.try_get_u8(), rest.try_get_u32()) {
        let max_bytes = match tag {
            b'd' => MAX_SEARCHED_BYTES,
            b'Q' | b'c' => BUFFER_BYTES,
            _ => return EndSearch::Hopeless,
        };
        let Some(body_bytes) = (length as usize).checked_sub(4).filter(|&bytes| bytes <= max_bytes) else {
            return EndSearch::Hopeless;
        };
        match rest.split_off(..body_bytes) {
            Some([text @ .., 0]) if tag == b'Q' && is_last(text) => {
                return EndSearch::EndsAfter(input.len() - rest.len());
            }
            Some(_) => {}
            None => break,
        }
    }
    EndSearch::NeedsMore
}
