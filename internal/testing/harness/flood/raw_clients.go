package flood

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
)

// runRawClients returns the sums of the clients' details.
func (f *flooder) runRawClients(ctx context.Context) (map[string]int, error) {
	genesis, genesisErr := membership.DecodeGenesis(f.Genesis)
	session, sessionErr := f.createSession(0)
	if err := errors.Join(genesisErr, sessionErr); err != nil {
		return nil, err
	}
	f.value = make([]byte, smallValueBytes)
	if err := f.putValue(ctx, session, 0); err != nil {
		return nil, fmt.Errorf("put the value that the flood reads: %w", err)
	}
	var clients errgroup.Group
	var mutex sync.Mutex
	var connecting sync.WaitGroup // Clients that already flood would leave this process no time for the handshakes of the others.
	connecting.Add(f.ClientCount)
	counts := map[string]int{}
	for index := range f.ClientCount {
		clients.Go(func() error {
			credential, err := config.LoadCredential(f.CredentialPaths[index%len(f.CredentialPaths)])
			if err != nil {
				return err
			}
			client, err := byzantine.StartClient(context.WithoutCancel(ctx), byzantine.ClientConfig{
				Mode: f.Mode, Genesis: genesis, Company: f.Company, Credential: credential, Primary: f.Primary,
				Index: index, StartBarrier: &connecting, ReadKey: f.buildKey(0, 0), ListedNamespace: f.ListedNamespace,
			})
			if connecting.Done(); err != nil {
				return err
			}
			<-ctx.Done()
			outcome, err := client.Stop()
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range outcome.Details {
				counts[name] += count
			}
			return err
		})
	}
	err := clients.Wait()
	counts[fault.EffectCountDetail] = counts[byzantine.AnsweredDetail]
	return counts, err
}
