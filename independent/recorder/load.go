package recorder

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/independent/history"
)

const (
	namespace = "org1/checked"
	// oncePrefix holds the keys that one write each tries to create.
	oncePrefix     = namespace + "/once/"
	requestTimeout = 5 * time.Second
	// longRequestTimeout lets the client's own retries carry a write through an outage.
	longRequestTimeout = time.Minute
	// groupLifetime is how long a group gets requests. It bounds the length of each linearizability search.
	groupLifetime = 20 * time.Second
	// requestInterval is the mean delay between the requests of one actor.
	requestInterval = 15 * time.Millisecond
)

// actor is one workload.
type actor struct {
	name              string
	member, hostIndex int
	session           *client.Session
}

func isOddHost(hostIndex int) bool { return hostIndex%2 == 1 }

// getGroupRange returns the groups that get requests now. The first ones get the most.
func (r *recorder) getGroupRange() (firstIndex, count int) {
	count = r.WorkerCount * 3 / 8
	return int(r.getTime() * time.Duration(count) / groupLifetime), count
}

func getGroup(index int) string { return fmt.Sprintf("%s/group%d/", namespace, index) }

func listGroupKeys(group string) (keys []string) {
	for index := range history.GroupKeyCount {
		keys = append(keys, fmt.Sprint(group, index))
	}
	return keys
}

func computeValueDigest(value []byte) string {
	digest := sha256.Sum256(value)
	return hex.EncodeToString(digest[:8])
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	time.Sleep(duration)
	return ctx.Err() == nil
}

// runRequests sends one request at a time until ctx ends.
func (r *recorder) runRequests(ctx context.Context, sender *actor, random *rand.Rand) {
	for number := 0; sleepUnlessDone(ctx, time.Duration(random.Int64N(int64(2*requestInterval)))); number++ {
		timeout := []time.Duration{requestTimeout, longRequestTimeout}[random.IntN(2)]
		if random.IntN(200) == 0 { // Ends the context at any stage, to test the errors that promise "not applied".
			timeout = time.Duration(random.Int64N(int64(10 * time.Millisecond)))
		}
		if random.IntN(1000) == 0 { // Makes the host's sessions resume with their tokens.
			r.hosts[sender.hostIndex].Reconnect()
		}
		requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		r.sendRandomRequest(requestContext, sender, random, fmt.Sprint(sender.name, "-", number))
		cancel()
	}
}

// followWrites reads the keys of the last saved write until ctx ends. A restart is most likely to lose
// that write, and perhaps only until the next block.
func (r *recorder) followWrites(ctx context.Context, reader *actor) {
	const timeout = 500 * time.Millisecond
	for sleepUnlessDone(ctx, requestInterval) {
		r.mutex.Lock()
		write := r.lastSavedWrite
		r.mutex.Unlock()
		if write == nil {
			continue
		}
		requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		r.readKeys(requestContext, reader, write.Group, []string{write.Steps[0].Key})
		cancel()
	}
}

// pollStatus connects the host of sender as soon as a replica listens, because GetStatus skips the redial delay.
func pollStatus(ctx context.Context, sender *actor) {
	for sleepUnlessDone(ctx, 2*requestInterval) {
		_, _ = sender.session.GetStatus(ctx) // Only the dial matters.
	}
}

func (r *recorder) sendRandomRequest(ctx context.Context, sender *actor, random *rand.Rand, requestID string) {
	firstGroupIndex, groupCount := r.getGroupRange()
	group := getGroup(firstGroupIndex + min(random.IntN(groupCount), random.IntN(groupCount)))
	keys := listGroupKeys(group)
	random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	// The largest values exceed the 2 KiB above which a replica stores ciphertext in a separate record.
	value := []byte(strings.Repeat(plaintextMarker, []int{3, 3, 20, 200}[random.IntN(4)]) + requestID)
	put := history.Step{Key: keys[0], Value: computeValueDigest(value)}
	switch choice := random.IntN(100); {
	case choice < 40:
		r.readKeys(ctx, sender, group, keys[:1])
	case choice < 52:
		r.readKeys(ctx, sender, group, keys)
	case choice < 64:
		event := r.startEvent(ctx, history.KindList, sender, group)
		page, err := sender.session.ListPage(ctx, group, client.ListOptions{})
		event.Names = page.Names
		r.record(event, err, nil)
	case choice < 74:
		r.writeKeys(ctx, sender, group, value, put)
	case choice < 82:
		r.writeKeys(ctx, sender, group, nil, history.Step{Key: keys[0]})
	case choice < 86:
		put.Key = oncePrefix + requestID
		r.writeKeys(ctx, sender, "", value, put)
	case choice < 90:
		r.writeKeys(ctx, sender, group, value, put, history.Step{Key: keys[1]}, history.Step{Key: keys[2], Value: put.Value})
	default:
		read := r.readKeys(ctx, sender, group, keys[:1])
		put.ExpectedVersion = new(read.Steps[0].Version)
		if choice < 96 {
			r.writeKeys(ctx, sender, group, value, put)
		} else { // The condition is last, so a conflict must undo the first put.
			r.writeKeys(ctx, sender, group, value, history.Step{Key: keys[1], Value: put.Value}, put)
		}
	}
}

func (r *recorder) startEvent(ctx context.Context, kind string, sender *actor, group string) *history.Event {
	event := &history.Event{Kind: kind, Actor: sender.name, IsOddHost: isOddHost(sender.hostIndex), Group: group, Start: r.getTime()}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		event.Deadline = deadline.Sub(r.startTime)
	}
	return event
}

// readKeys records "not found" as a successful read of no value.
func (r *recorder) readKeys(ctx context.Context, sender *actor, group string, keys []string) *history.Event {
	event := r.startEvent(ctx, history.KindRead, sender, group)
	var err error
	results := []client.GetResult{{Key: keys[0]}}
	if len(keys) == 1 {
		results[0].Secret, results[0].Err = sender.session.Get(ctx, keys[0])
	} else {
		results, err = sender.session.GetMany(ctx, keys...)
	}
	for _, result := range results {
		step := history.Step{Key: result.Key, Version: result.CurrentVersion}
		if result.Err == nil {
			step.Value = computeValueDigest(result.Value)
		} else if !errors.Is(result.Err, client.ErrNotFound) {
			err = result.Err
		}
		event.Steps = append(event.Steps, step)
	}
	r.record(event, err, nil)
	return event
}

// writeKeys puts value in each step that has a value digest, and deletes the keys of the others.
func (r *recorder) writeKeys(ctx context.Context, sender *actor, group string, value []byte, steps ...history.Step) *history.Event {
	var operations []client.Operation
	for _, step := range steps {
		operation := client.NewDelete(step.Key)
		if step.Value != "" {
			operation = client.NewPut(step.Key, value)
		}
		if step.ExpectedVersion != nil {
			operation = operation.WithExpectedVersion(*step.ExpectedVersion)
		}
		operations = append(operations, operation)
	}
	event := r.startEvent(ctx, history.KindWrite, sender, group)
	var result client.WriteResult
	var err error
	switch first := steps[0]; {
	case len(steps) > 1:
		result, err = sender.session.Commit(ctx, operations...)
	case first.Value == "":
		result, err = sender.session.Delete(ctx, first.Key)
	case first.ExpectedVersion != nil:
		result, err = sender.session.CompareAndSwap(ctx, first.Key, *first.ExpectedVersion, value)
	default:
		result, err = sender.session.Put(ctx, first.Key, value)
	}
	event.Steps, event.FailedIndex = steps, result.FailedOperationIndex
	for index := range min(len(steps), len(result.Versions)) {
		steps[index].Version = result.Versions[index]
	}
	if errors.Is(err, client.ErrConflict) && event.FailedIndex < len(steps) {
		steps[event.FailedIndex].Version = result.Version
	}
	r.record(event, err, &result)
	return event
}

// runWatcher records every result of watcher until ctx or the watch ends. On every fourth host it often
// replaces the watcher with one that resumes at the cursor of a change.
func (r *recorder) runWatcher(ctx context.Context, sender *actor, watcher *client.Watcher) {
	defer func() { watcher.Close() }()
	for round := 0; ; round++ {
		event := r.startEvent(ctx, history.KindWatch, sender, "")
		changes, err := watcher.Next(ctx)
		if len(changes) == 0 && ctx.Err() != nil {
			return
		}
		if sender.hostIndex%4 == 3 && round%5 == 0 && len(changes) > 1 {
			startContext, cancel := context.WithTimeout(ctx, time.Second)
			keptChanges := changes[:len(changes)/2]
			if resumed, err := sender.session.Watch(startContext, namespace+"/", client.WatchOptions{From: keptChanges[len(keptChanges)-1].Cursor}); err == nil {
				watcher.Close()
				watcher, changes = resumed, keptChanges
			}
			cancel()
		}
		for _, change := range changes {
			position := history.Position{Sequence: change.Sequence, Index: uint64(change.Index)}
			event.Steps = append(event.Steps, history.Step{Key: change.Key, Version: change.Version, Position: position, Change: string(change.Kind)})
		}
		r.record(event, err, nil)
		if err != nil && !errors.Is(err, client.ErrNoQuorum) {
			return
		}
	}
}

// readBack reads every key that any request tried to write.
func (r *recorder) readBack(ctx context.Context) {
	reader := *r.actors[0]
	reader.name = history.ActorReadBack
	firstGroupIndex, groupCount := r.getGroupRange()
	for index := range firstGroupIndex + groupCount {
		r.readKeys(ctx, &reader, getGroup(index), listGroupKeys(getGroup(index)))
	}
	var keys []string
	for _, event := range r.listEvents() {
		if event.Kind == history.KindWrite && event.Group == "" {
			for _, step := range event.Steps {
				keys = append(keys, step.Key)
			}
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	for start := 0; start < len(keys); start += client.MaxGetManyKeys {
		r.readKeys(ctx, &reader, "", keys[start:min(len(keys), start+client.MaxGetManyKeys)])
	}
}
