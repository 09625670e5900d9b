//! Where a run keeps checkpoints: on a machine, behind a login, at a path. A change of any of the three may hide them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use warpsim_catalog::HostId;
use warpsim_transport::HostName;

const INDEX: &str = "{index}";

pub(super) type Places = BTreeSet<Place>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Place {
    pub machine: String,
    pub out: PathBuf,
    /// Its host's number, unless the login is known not to use that.
    pub index: Option<HostId>,
    /// The words of its `--launch`. A Slurm job has none, and they never leave the launcher's folder.
    pub template: Option<Vec<String>>,
}

impl Place {
    /// That of a host, whatever its login.
    pub fn of_host(machine: &str, host: HostId, out: &Path) -> Self {
        Self { machine: machine.into(), out: out.into(), index: Some(host), template: None }
    }

    /// What this login reaches of the same machine.
    pub fn by(&self, template: Option<&[String]>) -> Self {
        let has_index = template.into_iter().flatten().any(|word| word.contains(INDEX));
        let index = has_index.then(|| self.index.unwrap_or(HostId(0)));
        Self { index, template: template.map(Vec::from), ..self.clone() }
    }

    pub fn without_template(&self) -> Self {
        Self { template: None, ..self.clone() }
    }

    /// The words that go before a command which is to run there.
    pub fn login(&self) -> Option<Vec<String>> {
        let index = self.index.map(|host| host.0.to_string()).unwrap_or_default();
        let fill = |word: &String| word.replace("{host}", &self.machine).replace(INDEX, &index);
        Some(self.template.as_ref()?.iter().map(fill).collect())
    }

    /// Whether one of these agrees with it in all that is known of both.
    pub fn is_among(&self, places: &Places) -> bool {
        fn agree<T: PartialEq>(one: &Option<T>, other: &Option<T>) -> bool {
            one.is_none() || other.is_none() || one == other
        }
        let first = Self { index: None, ..self.without_template() };
        let mut alike =
            places.range(first..).take_while(|it| it.machine == self.machine && it.out == self.out);
        alike.any(|it| agree(&it.index, &self.index) && agree(&it.template, &self.template))
    }

    /// Its machine becomes a word of a command, and whatever names it may have come from anywhere.
    pub fn is_well_named(&self) -> bool {
        HostName::try_from(self.machine.clone()).is_ok()
    }
}

pub(super) fn machines_of<'p>(places: impl IntoIterator<Item = &'p Place>) -> BTreeSet<&'p str> {
    places.into_iter().map(|place| place.machine.as_str()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(machine: &str, host: u32, out: &str, template: &str) -> Place {
        Place::of_host(machine, HostId(host), out.as_ref()).by(Some(&shlex::split(template).unwrap()))
    }

    #[test]
    fn a_place_is_another_if_its_machine_its_path_or_its_login_is() {
        let (plain, numbered) = ("ssh {host}", "ssh {host} enter box-{index}");
        let known = Places::from([place("a", 0, "/x", plain), place("b", 1, "/x", numbered)]);
        for (sought, is_known) in [
            (place("a", 5, "/x", plain), true),
            (place("b", 1, "/x", numbered), true),
            (Place::of_host("a", HostId(5), "/x".as_ref()), true),
            (place("c", 0, "/x", plain), false),
            (place("a", 0, "/y", plain), false),
            (place("a", 0, "/x", numbered), false),
            (place("b", 2, "/x", numbered), false),
            (place("b", 2, "/x", numbered).without_template(), false),
        ] {
            assert_eq!(sought.is_among(&known), is_known, "{sought:?}");
        }
    }
}
