//! Runs drawn from seeds that are started in one way after another: on other machines, with or without a launcher, with
//! one site's etcd, another or none, and often in a way that they have been before. Some machines are slow each time.

use warpsim_model::Time;

use crate::SECOND;
use crate::floors::{Site, pick};
use crate::old_disks::{commit_with_every_host, take_over};
use crate::random::for_each_seed;
use crate::world::{STEP, Starter, World};

const MACHINES: usize = 9;

/// A way to start the run.
#[derive(Clone, Debug, PartialEq)]
struct Way {
    lines: Vec<usize>,
    starter: Starter,
    site_etcd: Option<u64>,
}

/// The time for which the run was started in one way.
struct Spell {
    way: Way,
    /// The machines that took part in one of its commits.
    witnesses: Vec<usize>,
    /// Whether disks were lost just before it.
    follows_loss: bool,
}

impl Way {
    fn draw(world: &mut World, spells: &[Spell]) -> Self {
        let mut way = spells[world.random.below(spells.len() as u64) as usize].way.clone();
        if world.random.chance(0.3) {
            let count = [1, 2, 3, 4, 4, 5, 6, 7, 7][world.random.below(9) as usize];
            way.lines = pick(world, &Vec::from_iter(0..MACHINES), count);
            let crowd = world.random.below(3) as usize * usize::from(world.random.chance(0.3));
            way.lines.extend(vec![way.lines[0]; crowd]);
        }
        if world.random.chance(0.3) {
            let starters = [Starter::Hand, Starter::Hand, Starter::Launcher, Starter::ForgetfulLauncher];
            way.starter = starters[world.random.below(4) as usize];
        }
        if world.random.chance(0.5) {
            way.site_etcd = world.random.below(3).checked_sub(1);
        }
        way
    }

    fn has_launcher(&self) -> bool {
        self.starter != Starter::Hand
    }

    /// Whether its hosts are their own authority.
    fn is_by_hosts(&self) -> bool {
        !self.has_launcher() && self.site_etcd.is_none()
    }

    /// Whether it can read the authority of the former way, given enough of that one's machines.
    fn can_read(&self, former: &Self, has_store: bool) -> bool {
        match former.site_etcd {
            Some(_) => self.site_etcd == former.site_etcd,
            None => has_store || !former.has_launcher() || self.has_launcher(),
        }
    }

    /// Whether it has a record of the last commit, whatever its machines' disks hold.
    fn has_record(&self, spells: &[Spell]) -> bool {
        let last = spells.iter().rposition(|spell| !spell.witnesses.is_empty()).unwrap();
        let mut since = spells[last..].iter().map(|spell| &spell.way).chain([self]);
        self.site_etcd.is_some() && self.site_etcd == spells[last].way.site_etcd
            || since.all(|way| way.starter == Starter::Launcher)
    }

    /// Whether `docs/recovery.md` promises that no commit is taken back, if these machines start before the rest.
    fn keeps_commits(&self, early: &[usize], spells: &[Spell]) -> bool {
        let last = spells.iter().rposition(|spell| !spell.witnesses.is_empty()).unwrap();
        let has_any =
            |spell: &Spell, machines: &[usize]| spell.witnesses.iter().any(|it| machines.contains(it));
        let has_loss_after = |at: usize| spells[at + 1..].iter().any(|spell| spell.follows_loss);
        if self.has_record(spells) || !has_any(&spells[last], &self.lines) || has_loss_after(last) {
            return self.has_record(spells);
        }
        let Some(known) = spells.iter().rposition(|spell| has_any(spell, early)) else {
            return self.is_by_hosts();
        };
        // Hosts that were their own authority have been told of the next, and any other authority is waited for.
        let have_been_told =
            spells[known..].iter().all(|spell| spell.way.is_by_hosts() || std::ptr::eq(spell, &spells[last]));
        let waits = !self.can_read(&spells[known].way, false);
        self.is_by_hosts() || known == last || !has_loss_after(known) && (have_been_told || waits)
    }
}

/// Crashes as many machines as commits can do without, and returns the others.
fn commit_on_few(world: &mut World, site: &Site) -> Vec<usize> {
    if !(world.setup.has_site_etcd || world.setup.has_store) {
        return site.leave_some_behind(world);
    }
    let listed = site.listed();
    let ahead = pick(world, &listed, listed.len().min(3));
    let hosts = site.hosts_on(&ahead);
    world.hosts().filter(|host| !hosts.contains(host)).for_each(|host| world.crash(host));
    (0..2).for_each(|_| _ = world.commits_within(12 * SECOND));
    ahead
}

#[test]
fn a_commit_holds_through_any_changes_of_hosts_launcher_and_etcd() {
    for_each_seed(|world| live_a_history(world, 0.0));
}

#[test]
fn a_commit_holds_through_the_loss_of_any_disks_while_a_record_stands_in_for_them() {
    for_each_seed(|world| {
        if world.setup.starter == Starter::Launcher {
            live_a_history(world, 0.5)
        }
    });
}

/// `loss` is the chance that some machines come back with empty disks, wherever that must do no harm.
fn live_a_history(world: &mut World, loss: f64) {
    let lines = Vec::from_iter(0..world.machines.len());
    let mut site = Site::new_on(world, lines.clone());
    let way = Way { lines, starter: world.setup.starter, site_etcd: world.setup.has_site_etcd.then_some(0) };
    commit_with_every_host(world);
    let mut spells = vec![Spell { witnesses: site.listed(), way, follows_loss: false }];
    // The last spell in which every listed machine took part in a commit.
    let mut whole = 0;
    for _ in 0..5 {
        let ahead = commit_on_few(world, &site);
        let (way, early) = loop {
            let way = Way::draw(world, &spells);
            let chance = [0.0, 0.0, 0.6, 1.0][world.random.below(4) as usize];
            let is_early =
                Vec::from_iter((0..MACHINES).map(|it| !ahead.contains(&it) || world.random.chance(chance)));
            let early = Vec::from_iter(way.lines.iter().copied().filter(|&machine| is_early[machine]));
            if world.setup.has_store || way.keeps_commits(&early, &spells) {
                break (way, early);
            }
        };
        site.list(world, way.lines.clone());
        world.log(format_args!("{way:?}, of which {early:?} start"));
        site.give_etcd(world, way.site_etcd);
        world.setup.starter = way.starter;
        let follows_loss = loss > 0.0 && way.has_record(&spells) && world.random.chance(loss);
        if follows_loss {
            let lost = Vec::from_iter((0..MACHINES).filter(|_| world.random.chance(0.5)));
            site.empty_disks(world, &lost);
        }
        let before = world.promises.announced;
        site.hosts_on(&early).into_iter().for_each(|host| world.boot(host));
        let lacks_nobody = spells[whole..].iter().enumerate().all(|(at, Spell { way: former, .. })| {
            former.lines == way.lines
                || at == 0 && loss == 0.0 && former.lines.iter().all(|it| way.lines.contains(it))
        });
        let mut witnesses = Vec::new();
        if world.random.chance(0.2) {
            // The power fails while they take over.
            let span = STEP * world.random.below(30) as u32;
            world.run_for(span);
            world.cut_power();
        } else {
            // A minority waits this long for more hosts.
            world.commits_within(35 * SECOND);
            if lacks_nobody && world.random.chance(0.6) {
                // A launcher with no record vouches only for the hosts file that it had, and to itself.
                let lacks_record =
                    way.starter == Starter::ForgetfulLauncher || world.launcher.record == Time::ZERO;
                let can_read = |former: &Way| {
                    let was_launchers =
                        former.has_launcher() && former.site_etcd.is_none() && !world.setup.has_store;
                    way.can_read(former, world.setup.has_store)
                        && !(was_launchers
                            && lacks_record
                            && (way.site_etcd.is_some() || way.lines != former.lines))
                };
                match spells[whole..].iter().all(|spell| can_read(&spell.way)) {
                    true => commit_with_every_host(world),
                    false => take_over(world),
                }
                whole = spells.len();
            } else {
                world.commits_within(3 * SECOND);
            }
        }
        if world.promises.announced > before {
            witnesses.extend(world.last_plan().members.iter().map(|member| way.lines[member.host.index()]));
        } else {
            world.cut_power();
        }
        spells.push(Spell { way, witnesses, follows_loss });
    }
}
