package recorder

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/independent/history"
)

// A fault returns the number of its effects. It leaves every process running.
type fault struct {
	name  string
	apply func(context.Context) (int, error)
}

func (r *recorder) listFaults() []fault {
	oldMembers := r.random.Perm(memberCount)[:2]
	removeAccess := func(index int) func(context.Context, []int) error {
		return func(ctx context.Context, _ []int) error { return r.removeAccess(ctx, index) }
	}
	return []fault{
		{"kill the primary", func(ctx context.Context) (int, error) {
			return r.restartReplicas(ctx, time.Second, nil, r.selectMembers(ctx, 1))
		}},
		{"kill two and copy their disks", func(ctx context.Context) (int, error) { return r.restartReplicas(ctx, 0, r.copyDisk, oldMembers) }},
		{"overload two hosts", r.overloadHosts},
		{"kill all seven", func(ctx context.Context) (int, error) {
			r.cluster.usesHarnessReplicas = true
			return r.restartReplicas(ctx, 500*time.Millisecond, nil, allMembers)
		}},
		r.newByzantineFault("stale_read", removeAccess(0)),
		r.newByzantineFault("forge_reply", removeAccess(1)),
		r.newByzantineFault("equivocate", nil),
		r.newByzantineFault("censor", nil),
		r.newByzantineFault("partial_votes", nil),
		r.newByzantineFault("silent", nil),
		r.newByzantineFault("slow", nil),
		r.newByzantineFault("deny_writes", func(ctx context.Context, correctMembers []int) error {
			err := r.removeAccess(ctx, 2)
			_, restartErr := r.restartReplicas(ctx, 200*time.Millisecond, nil, correctMembers)
			return errors.Join(err, restartErr)
		}),
		r.newByzantineFault("forge_catch_up", func(ctx context.Context, correctMembers []int) error {
			_, err := r.restartReplicas(ctx, 0, r.wipeDisk, correctMembers[:1])
			return errors.Join(err, r.waitUntilServing(ctx))
		}),
		{"kill all replicas and issuers", func(ctx context.Context) (int, error) {
			r.cluster.usesHarnessReplicas = false
			err := r.cluster.killServers(ctx, roleIssuer, allMembers...)
			count, restartErr := r.restartReplicas(ctx, time.Second, nil, allMembers)
			return count, errors.Join(err, restartErr, r.cluster.startServers(roleIssuer, allMembers...))
		}},
		{"wipe the primary and a backup", func(ctx context.Context) (int, error) {
			return r.restartReplicas(ctx, 0, r.wipeDisk, r.selectMembers(ctx, 2))
		}},
		{"pause three for longer than a certificate lasts", func(ctx context.Context) (int, error) {
			return r.pauseReplicas(2*rotationInterval+2*time.Second, r.random.Perm(memberCount)[:3])
		}},
		{"kill all seven and restore two old disks", func(ctx context.Context) (int, error) {
			return r.restartReplicas(ctx, 0, func(member int) error {
				if !slices.Contains(oldMembers, member) {
					return nil
				}
				return errors.Join(r.wipeDisk(member), os.Rename(r.cluster.getPath(member, "old-replica"), r.cluster.getPath(member, "replica")))
			}, allMembers)
		}},
		{"kill and pause random subsets", r.disruptRandomSubsets},
	}
}

func (r *recorder) runFaults(ctx context.Context) error {
	for _, next := range r.listFaults() {
		event := history.Event{Kind: history.KindFault, Target: next.name, Start: r.getTime()}
		count, err := next.apply(ctx)
		if err == nil {
			err = r.waitUntilServing(ctx)
		}
		event.Count = count
		r.record(&event, err, nil)
		fmt.Fprintf(os.Stderr, "%5.1fs to %5.1fs  %s: %d effects\n", event.Start.Seconds(), event.End.Seconds(), next.name, count)
		if err != nil {
			return fmt.Errorf("fault %q: %w", next.name, err)
		}
		time.Sleep(time.Second)
	}
	return nil
}

// selectMembers returns the primary and count-1 random backups.
func (r *recorder) selectMembers(ctx context.Context, count int) []int {
	members := r.random.Perm(memberCount)
	status, _ := r.operators[0].GetStatus(ctx) // Without a status, every member is random.
	if index := slices.IndexFunc(members, func(member int) bool { return getCompany(member) == status.Primary }); index >= 0 {
		members[0], members[index] = members[index], members[0]
	}
	return members[:count]
}

func (r *recorder) waitUntilServing(ctx context.Context) error {
	var status client.ClusterStatus
	if err := waitUntil(ctx, time.Minute, "every replica serves", func() bool {
		status, _ = r.operators[0].GetStatus(ctx) // An error leaves no members.
		return len(status.Members) == memberCount && !slices.ContainsFunc(status.Members, func(member client.MemberStatus) bool { return !member.IsServing })
	}); err != nil {
		return fmt.Errorf("%w: %+v", err, status)
	}
	return nil
}

// waitDuringOutage sleeps for duration, and records it as an outage if over f members are stopped.
func (r *recorder) waitDuringOutage(duration time.Duration, stoppedCount int) {
	event := history.Event{Kind: history.KindOutage, Start: r.getTime(), Count: stoppedCount}
	time.Sleep(duration)
	if stoppedCount > (memberCount-1)/3 {
		r.record(&event, nil, nil)
	}
}

func (r *recorder) restartReplicas(ctx context.Context, downtime time.Duration, changeDisk func(member int) error, members []int) (int, error) {
	err := r.cluster.killServers(ctx, roleReplica, members...)
	if changeDisk != nil {
		for _, member := range members {
			err = errors.Join(err, changeDisk(member))
		}
	}
	r.waitDuringOutage(downtime, len(members))
	return len(members), errors.Join(err, r.cluster.startServers(roleReplica, members...))
}

func (r *recorder) pauseReplicas(duration time.Duration, members []int) (int, error) {
	err := r.cluster.sendSignal(syscall.SIGSTOP, roleReplica, members...)
	time.Sleep(200 * time.Millisecond) // SIGSTOP reaches the threads of a process asynchronously.
	r.waitDuringOutage(duration, len(members))
	return len(members), errors.Join(err, r.cluster.sendSignal(syscall.SIGCONT, roleReplica, members...))
}

func (r *recorder) copyDisk(member int) error {
	return copyDirectory(r.cluster.getPath(member, "old-replica"), r.cluster.getPath(member, "replica"))
}

func (r *recorder) wipeDisk(member int) error {
	dataDirectory := r.cluster.getPath(member, "replica")
	return errors.Join(r.scanFiles(dataDirectory), os.RemoveAll(dataDirectory))
}

// disruptRandomSubsets does not wait for recovery, so a fault also hits replicas that are starting.
func (r *recorder) disruptRandomSubsets(ctx context.Context) (totalCount int, err error) {
	for range 8 {
		members, duration := r.random.Perm(memberCount)[:1+r.random.IntN(memberCount)], time.Duration(r.random.IntN(400))*time.Millisecond
		if r.random.IntN(3) == 0 {
			_, err = r.pauseReplicas(duration, members)
		} else {
			_, err = r.restartReplicas(ctx, duration, nil, members)
		}
		if err != nil {
			return totalCount, err
		}
		totalCount += len(members)
		time.Sleep(time.Duration(r.random.IntN(900)) * time.Millisecond)
	}
	return totalCount, nil
}

// newByzantineFault puts the primary and one backup into mode, and meanwhile runs action if it is not nil.
func (r *recorder) newByzantineFault(mode string, action func(ctx context.Context, correctMembers []int) error) fault {
	return fault{"two Byzantine replicas: " + mode, func(ctx context.Context) (effectCount int, err error) {
		members, start := r.selectMembers(ctx, memberCount), r.getTime()
		for _, member := range members[:2] {
			if _, err := r.cluster.setMode(ctx, member, mode); err != nil {
				return 0, err
			}
			if mode == "equivocate" {
				r.record(&history.Event{Kind: history.KindEquivocation, Target: getCompany(member), Start: r.getTime()}, nil, nil)
			}
		}
		time.Sleep(time.Second)
		if action != nil {
			err = action(ctx, members[2:])
		}
		time.Sleep(1500 * time.Millisecond)
		for _, member := range members[:2] {
			count, modeErr := r.cluster.setMode(ctx, member, "")
			effectCount, err = effectCount+count, errors.Join(err, modeErr)
			r.record(&history.Event{Kind: history.KindByzantine, Target: getCompany(member), Start: start}, nil, nil)
		}
		return effectCount, err
	}}
}

// removeAccess removes the grant of one workload and revokes another.
func (r *recorder) removeAccess(ctx context.Context, index int) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	r.removalCount.Add(1)
	defer r.removalCount.Add(-1)
	grantee, revoked := r.removedGrantees[index], r.revokedWorkloads[index]
	removal := history.Event{Kind: history.KindRemoveGrant, Target: grantee.name, Start: r.getTime()}
	result, grantErr := r.operators[0].RevokeGrant(ctx, namespace, grantee.session.GetID())
	r.record(&removal, grantErr, &result)
	time.Sleep(500 * time.Millisecond) // Each of the two must replace the data key by itself.
	var deletes sync.WaitGroup
	defer deletes.Wait()
	deletes.Go(func() { r.sendDeletes(ctx, revoked, r.burstSenders[index][0]) })
	time.Sleep(30 * time.Millisecond)
	revocation := history.Event{Kind: history.KindRevokeWorkload, Target: revoked.name, Start: r.getTime()}
	result, err := r.operators[revoked.member].RevokeWorkload(ctx, revoked.session.GetID())
	r.record(&revocation, err, &result)
	return errors.Join(grantErr, err)
}

// revokeKeys has one company after another revoke a member's active signing key until ctx ends.
func (r *recorder) revokeKeys(ctx context.Context) {
	for round := 0; sleepUnlessDone(ctx, 2*time.Second); round++ {
		event := history.Event{Kind: history.KindRevokeKey, Target: getCompany(round * 3 % memberCount), Start: r.getTime()}
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		result, err := r.operators[round%memberCount].RevokeMemberKey(requestContext, event.Target)
		cancel()
		r.record(&event, err, &result)
	}
}
