package heptadtarget

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/wire"
)

const savedWriteChunkLength = 1024

func (s *system) Get(ctx context.Context, session int, key string) (generator.Answer, error) {
	secret, err := s.getSecret(ctx, session, key)
	switch {
	case err == nil:
		return generator.Answer{
			Outcome: history.OK, Value: secret.Value, Versions: []uint64{secret.Version},
			Position: history.Position{Sequence: secret.Sequence, Index: secret.Index}, LastChange: secret.LastChange,
		}, nil
	case errors.Is(err, client.ErrNotFound):
		return generator.Answer{Outcome: history.NotFound, Versions: []uint64{secret.CurrentVersion}, LastChange: secret.LastChange}, nil
	}
	s.countSessionError(session)
	return generator.Answer{}, convertReadError(err, key)
}

func convertReadError(err error, key string) error {
	if errors.Is(err, client.ErrRateLimited) {
		return convertRefusal(err, key)
	}
	return removeKey(err, key)
}

func (s *system) Write(ctx context.Context, session int, writes []generator.Write) (generator.Answer, error) {
	operations := make([]client.Operation, len(writes))
	for index, write := range writes {
		switch write.Kind {
		case history.Delete:
			operations[index] = client.NewDelete(write.Key)
		case history.CompareAndSwap:
			operations[index] = client.NewPut(write.Key, write.Value).WithExpectedVersion(write.ExpectedVersion)
		default:
			operations[index] = client.NewPut(write.Key, write.Value)
		}
	}
	result, err := s.sessions[session].Commit(ctx, operations...)
	answer := generator.Answer{Outcome: history.OK, Versions: result.Versions, Position: history.Position{Sequence: result.Sequence, Index: result.Index}}
	code := wire.Code_CODE_OK
	switch {
	case err == nil && result.IsUnchanged:
		answer.Outcome = history.NotFound
	case err == nil:
	case errors.Is(err, client.ErrConflict):
		answer.Outcome, answer.Versions, code = history.Conflict, []uint64{result.Version}, wire.Code_CODE_CONFLICT
	case errors.Is(err, client.ErrOutcomeUnknown):
		s.countSessionError(session)
		return generator.Answer{}, removeKey(err, writes[0].Key)
	case errors.Is(err, client.ErrRateLimited):
		s.countSessionError(session)
		return generator.Answer{}, convertRefusal(err, writes[0].Key)
	default:
		s.countSessionError(session)
		// The client promises that every other error means no effect, and the checker holds it to that.
		return generator.Answer{}, fmt.Errorf("%w: %w", generator.ErrNoEffect, removeKey(err, writes[0].Key))
	}
	receipt, err := result.Receipt.MarshalBinary()
	if err != nil {
		return generator.Answer{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.savedWrites) == 0 || len(s.savedWrites[len(s.savedWrites)-1]) == savedWriteChunkLength {
		s.savedWrites = append(s.savedWrites, make([]checker.SavedWrite, 0, savedWriteChunkLength))
	}
	chunk := &s.savedWrites[len(s.savedWrites)-1]
	*chunk = append(*chunk, checker.SavedWrite{Receipt: receipt, Code: code, Position: answer.Position, Versions: answer.Versions})
	return answer, nil
}

func (s *system) LimitVersions(ctx context.Context, session int, keys []string, versionCount int) error {
	var operations []client.Operation
	for _, key := range keys {
		operations = append(operations, client.NewUpdateMetadata(key, client.MetadataUpdate{MaxVersions: new(uint32(versionCount))}))
	}
	_, err := s.sessions[session].Commit(ctx, operations...)
	return err
}

// errHostOverloaded is built once, because an overload consists mostly of this error.
var errHostOverloaded = fmt.Errorf("%w: %w", generator.ErrRefused, client.ErrOverloaded)

func convertRefusal(err error, key string) error {
	if errors.Is(err, client.ErrOverloaded) {
		return errHostOverloaded
	}
	return fmt.Errorf("%w: %w", generator.ErrRefused, removeKey(err, key))
}

// removeKey makes equal failures on different keys and namespaces count as one message in the report.
func removeKey(err error, key string) error {
	return errors.New(strings.ReplaceAll(strings.ReplaceAll(err.Error(), key+": ", ""), path.Dir(key)+": ", ""))
}
