package client

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

// commitmentSet holds what the attempts of one call have read. An attempt that read it again could spend
// the company's rate before each of the issuer's reads.
type commitmentSet struct {
	byName   map[issuerapi.DataKeyName][]byte
	originID []byte
}

// unwrapCommittedKeys returns no key that differs from its commitment in the log. A Client's sessions
// share a cache, so one company's issuer could otherwise replace the keys that another's sessions use.
func (s *Session) unwrapCommittedKeys(ctx context.Context, names []issuerapi.DataKeyName, known *commitmentSet) ([]issuerapi.UnwrapResult, error) {
	readContext, cancelRead := context.WithCancel(ctx)
	defer cancelRead()
	unreadNames := slices.DeleteFunc(slices.Clone(names), func(name issuerapi.DataKeyName) bool { return len(known.byName[name]) > 0 })
	var reader errgroup.Group
	var commitments [][]byte
	var originID []byte
	reader.Go(func() error { // The issuer makes a read of its own meanwhile, so this one adds no latency.
		// The caller's request was admitted, and may itself have spent the company's rate.
		return connpool.NewRetryGate().RunRequest(readContext, 0, ErrRateLimited, func() (err error) {
			commitments, originID, err = s.readCommitments(readContext, unreadNames)
			return err
		})
	})
	results, err := s.issuer.UnwrapDataKeys(ctx, s.replicas.GetCredential(), names)
	if err != nil {
		return nil, err
	}
	if err := reader.Wait(); err != nil {
		return nil, err
	}
	if known.byName == nil {
		known.byName, known.originID = map[issuerapi.DataKeyName][]byte{}, originID
	}
	for index, name := range unreadNames {
		known.byName[name] = commitments[index]
	}
	for index, result := range results {
		switch commitment := known.byName[names[index]]; {
		case result.Err != nil:
		case len(commitment) == 0:
			results[index] = issuerapi.UnwrapResult{Err: fmt.Errorf("%w: the replicas show no such data key to this session", ErrDenied)}
		default:
			id, err := buildDataKeyID(known.originID, names[index])
			if err != nil {
				return nil, err
			}
			if err := envelope.CheckCommitment(id, result.Key, commitment); err != nil {
				results[index] = issuerapi.UnwrapResult{Err: err}
			}
		}
	}
	return results, nil
}

func (s *Session) readCommitments(ctx context.Context, names []issuerapi.DataKeyName) (commitments [][]byte, originID []byte, err error) {
	for batchLength := wire.MaxPageCount; len(commitments) < len(names); {
		batch, query := names[len(commitments):min(len(names), len(commitments)+batchLength)], &wire.CommitmentsQuery{}
		for _, name := range batch {
			query.Namespaces, query.Versions = append(query.Namespaces, name.Namespace), append(query.Versions, name.Version)
		}
		answer, err := s.read(ctx, batch[0].Namespace, &wire.Query{Kind: &wire.Query_Commitments{Commitments: query}})
		if answer.Result.GetCode() == wire.Code_CODE_LIMIT_EXCEEDED && len(batch) > 1 { // It names too many large namespaces.
			batchLength = len(batch) / 2
			continue
		}
		if err != nil {
			return nil, nil, err
		}
		if count := len(answer.Result.Commitments); count != len(batch) {
			return nil, nil, fmt.Errorf("the quorum's result has %d commitments, expected %d", count, len(batch))
		}
		commitments, originID = append(commitments, answer.Result.Commitments...), answer.Result.OriginClusterId
	}
	return commitments, originID, nil
}
