# Change the managers while they run

## Problem and evidence

The group was fixed, so a larger group or a new address needed a stop of all nodes and a forced recovery. And with one of three managers down, restarting
a second stopped admission until the third returned ([KC5](bugs/KC5-restart-while-one-manager-is-down.md)).

MicroRaft has learners, but the [restart protocol](raft.md#the-restart-protocol) assumed that a member knows who the others are. With changes, a stale or empty disk also has a stale list.

## What MicroRaft 0.9 does

All of this was read in its source.

| MicroRaft | Consequence | Adaptation |
| --- | --- | --- |
| An even number of voters above two commits with half | Two of four would commit, and the restart protocol needs majorities | The leader withholds acknowledgments until a majority has the entry |
| A member terminates when it applies its own removal, also in a replay | An address could never be added again | Our operation object names no removed member. A leader never removes itself, so that code is not needed |
| `changeMembership` refuses a founder as a learner | The same | The operation is passed to `replicate` |
| A lone voter elects itself, at its start or at a timeout | A founder that replays the time when it was alone would lead a second group | Its timers stop, and its initial view lists another voter |
| A follower counts its own vote even if it is no voter | A member that was removed and added again keeps the role of a follower | Votes reach MicroRaft only while the member is a voter |
| A removed follower never gets the entry | It would run on and ask for votes | The leader sends it a message |
| The state machine does not see a change commit | The applied index would stop before it | The driver reads the committed members' index |

## Options

None of the losing options was built, so they have no numbers.

| Question | Option | Verdict |
| --- | --- | --- |
| A member's identity | A new id for each addition, as in KRaft | An empty disk does not know its id, and a process can start under one that is then rolled back. Each packet would need both ids, and a mismatch a restart. |
| | The address, with an id that it keeps for good | Chosen. A returning address is a member with an old or empty disk, which the restart protocol covers anyway. |
| Majorities across a change | Joint consensus, by withholding acknowledgments and votes until both memberships have a majority | It needs to know whether the last change is committed, which a restarted member does not. |
| | More replies for a restart: over half as many others as there are voters | Chosen. It changes nothing for three or five. With four, a restart needs all three others, and a group has four voters only briefly. |
| Who drives a change | The wanted members in the replicated state | Two lists that can disagree, and a rule for forced recovery. |
| | The statement repeats an idempotent request, and the leader promotes any learner that has caught up | Chosen. |

The second row of majorities has one gap: in a group of two, the member and a voter that the other does not count can be a whole majority. So a voter of one or two also waits for
the learners, and no removal leaves fewer than three.

## Planned restarts

KC5's proof holds for a crash: the restarted member and the survivor cannot tell an intact disk from an old copy. A planned stop can leave evidence outside the disk. The member
tells one other voter where its log ends, and that witness gives the position only to the next incarnation that it hears.

- One witness, and not both: with two notices, a second start could use the one that the first start had not.
- Only in a group of three, where every start needs the witness's reply. With four, the witness can be removed without ever learning of it.
- The notice quotes a counter of the witness. Otherwise a delayed notice could arrive after a later incarnation had come and gone.

## Results

Two clients ran a count in a loop, on 8 cores that other work shared. The table gives their slowest query during each step; none failed. It is one run, and the idle value was 17 ms.

| Step | Slowest query (ms) |
| --- | --- |
| From 3 managers to 5 | 103 |
| From 5 to 11 | 85 |
| Dropping the six oldest in turn, of which the first led | 83, 14, 11, 14, 221, 705 |
| SIGTERM to the leader, which hands over | 60, 80, 54 |
| SIGKILL to the leader | 54, 116, 65 |
| A planned restart while one of three is down; stopping and starting the process took 1.6 to 2.1 s | 2,608, 2,444, 3,332; before, until the third returned |

On loopback the handover gains nothing over a kill, because a closed connection starts the election at once. It is kept because a leader that is being removed needs it anyway.

`RaftSimulationTest` with changing members passed 1,700 seeds for each of one to five founders. Each of ten mutations of the new rules fails a test in `MembershipTest` or `RejoinTest`;
three of them survived the first version of those tests. `bin/test-faults managers --rounds 1` found no violation with seeds 1 and 2, each with 15 faults.

## Wrong guesses

- "A manager that waits to be added contacts the leader by itself." A removed one that was never told asks only the members that it knew. The first random schedules got stuck
  there, for every number of founders. The leader now probes the address.
- "Probing a wrong address is harmless." A worker closes the connection at an unknown message, and the leader took that for its death. The statement now refuses the address of another node.
- "Any follower that has caught up is a good successor." Replacing three founders cost three elections, because each handed over to the next. Handing over to the newest voter costs one.
