# There is still no netem to run

Component: benchmark. Status: current.

**Problem.** The local cluster was to shape its links with netem where the kernel has it, and in userland elsewhere. Only the
userland shaper exists (`0044`), because the kernel that Larkspur is built on has no netem.

**Tried.** The separate machines of `docs/scale.md` might have had it. On one of them (Linux 7.3), as root and in a new network
namespace:

    $ tc qdisc add dev lo root netem delay 10ms
    Error: Specified qdisc kind is unknown.

Its configuration says `CONFIG_NET_SCH_NETEM is not set`, so there is no module to load either. HTB and TBF are there. They limit a
rate, but cannot delay.

**Options.**
- Write the netem path, and test only the commands that it would give. Not built. It would be the default on most Linux machines, and
  it would first run, as root, on a user's. A mistake would leave a delay on that machine's loopback interface, or make every
  measurement there wrong without a word.
- Limit the rate with HTB, and delay in the proxy. Not built. TCP would still end at the proxy, so there would be two mechanisms
  and nothing more faithful.
- One shaper everywhere. **Chosen.** `ShaperTest` holds it to the round trip and the rate that were asked, and to the coordinator's cap.

**What is lost** is in `0044`: TCP does not see the delay, so there is no slow start and bulk transfers are flattered. Real TCP on delayed links is
measured between separate machines (`docs/scale.md`).

**For whoever has the kernel.** The seam is `Network`: a rate, a round trip and a list of routes. The nodes listen on 127.0.0.1 and the
cluster's specification says so, which rules out a namespace for each. The proxy could stay, to count and cut, with its own delay set to zero, and
netem could be matched to the routes' ports. `ShaperTest` should then pass for both.
