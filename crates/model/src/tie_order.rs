//! An order for the events of one instant that does not follow from the layout.

/// Other numbers for a model's LPs, by which ties between their events are broken. See [`Model::tie_order`](crate::Model::tie_order).
pub struct TieOrder {
    /// By LP.
    places: Vec<u32>,
    /// By place.
    lps: Vec<u32>,
}

impl TieOrder {
    /// Takes each LP's place.
    ///
    /// # Panics
    /// Unless the places are the LPs' numbers in some order.
    pub fn new(places: Vec<u32>) -> Self {
        let mut lps = Vec::from_iter(0..places.len() as u32);
        lps.sort_unstable_by_key(|&lp| places[lp as usize]);
        let is_permutation = (0..).zip(&lps).all(|(place, &lp)| places[lp as usize] == place);
        assert!(is_permutation, "a tie order must have each of the LPs' numbers once");
        Self { places, lps }
    }

    #[inline]
    pub(crate) fn place_of(&self, lp: u32) -> u32 {
        self.places[lp as usize]
    }

    /// A place that no LP has, as in a corrupt key, gives an LP that does not exist.
    #[inline]
    pub(crate) fn lp_at(&self, place: u32) -> u32 {
        self.lps.get(place as usize).copied().unwrap_or(place)
    }
}
