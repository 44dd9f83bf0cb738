//! The table `visits` as it should be, which the checker moves from one snapshot to the next.

use itertools::izip;
use rayon::prelude::*;

use super::model::{Model, Progress, SITES, Visit};

/// So many visits are made in parallel, and then put in their places.
const MADE_AT_ONCE: u64 = 1 << 20;

pub struct VisitTable {
    pub model: Model,
    progress: Progress,
    /// `None` is a visit that is deleted.
    by_site: Vec<Vec<Option<Visit>>>,
    /// By each visit's number, where it is among its site's.
    places: Vec<Option<u32>>,
}

impl VisitTable {
    pub fn preloaded(model: Model) -> Self {
        let by_site = vec![Vec::new(); SITES as usize];
        let mut table = Self { model, progress: Progress::default(), by_site, places: Vec::new() };
        for first in (0..model.preloaded).step_by(MADE_AT_ONCE as usize) {
            table.refresh(Vec::from_iter(first..model.preloaded.min(first + MADE_AT_ONCE)));
        }
        table
    }

    /// Returns false, and stays as it is, if some source would have to go back.
    pub fn advance(&mut self, progress: Progress) -> bool {
        if izip!(self.progress, progress).any(|(old, new)| new < old) {
            return false;
        }
        let mut changed = Vec::new();
        for (source, old, new) in izip!(0.., self.progress, progress) {
            changed.extend((old + 1..=new).flat_map(|batch| self.model.changed_by(source, batch)));
        }
        self.progress = progress;
        self.refresh(changed);
        true
    }

    fn refresh(&mut self, numbers: Vec<u64>) {
        let versions: Vec<_> = numbers.par_iter().map(|&number| self.version(number)).collect();
        for (number, version) in izip!(numbers, versions) {
            let (visit, is_deleted) = version.expect("a batch has added it");
            self.places.resize(self.places.len().max(number as usize + 1), None);
            let visits = &mut self.by_site[visit.site as usize];
            let place = *self.places[number as usize].get_or_insert(visits.len() as u32) as usize;
            visits.resize(visits.len().max(place + 1), None);
            visits[place] = (!is_deleted).then_some(visit);
        }
    }

    fn version(&self, number: u64) -> Option<(Visit, bool)> {
        self.model.version(number, self.progress[Model::source_of(number)])
    }

    pub fn find(&self, number: u64) -> Option<Visit> {
        self.model.live(number, self.progress[Model::source_of(number)])
    }

    pub fn of_site(&self, site: u32) -> impl ParallelIterator<Item = &Visit> {
        self.by_site[site as usize].par_iter().filter_map(Option::as_ref)
    }

    pub fn all(&self) -> impl ParallelIterator<Item = &Visit> {
        (0..SITES).into_par_iter().flat_map(|site| self.of_site(site))
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn a_replay_has_the_rows_that_the_model_gives_at_once() {
        let mut table = VisitTable::preloaded(Model { seed: 1, preloaded: 500, added_by_batch: 20 });
        for progress in [[1, 0, 0, 2, 0, 0, 0, 0], [3, 40, 2, 2, 9, 31, 0, 5], [40; 8]] {
            assert!(table.advance(progress));
            let replayed: Vec<_> = table.all().map(Visit::line).collect();
            let direct = (0..2000).filter_map(|number| Some(table.find(number)?.line()));
            itertools::assert_equal(replayed.into_iter().sorted(), direct.sorted());
        }
    }
}
