// For scripts/compare-transports: so many endless Swift flows of csg-htsim share one link of 100 Gb/s for 40 ms.
// It prints the mean queue in bytes and the link's utilisation, both of the second half, on standard error.
#include <cstdio>
#include <cstdlib>

#include "eventlist.h"
#include "pipe.h"
#include "queue.h"
#include "swift.h"
#include "swift_scheduler.h"

int main(int, char **arguments) {
    EventList events;
    const simtime_picosec half = timeFromMs(20), latency = timeFromNs(2500);
    const linkspeed_bps rate = speedFromGbps(100);
    events.setEndtime(2 * half);
    Packet::set_packet_size(4000);
    Queue shared(rate, 64000000, events, nullptr);
    Pipe down(latency, events), back(2 * latency, events);
    SwiftRtxTimerScanner timers(timeFromMs(10), events);
    for (int flow = 0; flow < atoi(arguments[1]); flow++) {
        auto source = new SwiftSrc(timers, nullptr, nullptr, events);
        source->set_cwnd(4000);  // After a larger flood, many flows would pause for longer than the run.
        source->set_hdiv(1e9);  // The target does not grow with the hops.
        auto there = new Route(), home = new Route();
        there->push_back(new FairScheduler(rate, events, nullptr));
        there->push_back(new Pipe(latency, events));
        there->push_back(&shared);
        there->push_back(&down);
        home->push_back(&back);
        source->connect(*there, *home, *new SwiftSink(), 0);
    }
    double area = 0, busy = 0;
    for (;;) {
        const simtime_picosec before = events.now();
        const double bytes = shared.queuesize();
        if (!events.doNextEvent()) break;
        const double length = before < half ? 0 : events.now() - before;
        area += bytes * length;
        busy += (bytes > 0) * length;
    }
    fprintf(stderr, "%f %f\n", area / half, busy / half);
}
