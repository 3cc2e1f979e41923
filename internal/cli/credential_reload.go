package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
)

const filePollInterval = time.Second

// runLongSession is runSession for a command that can outlive its certificate and its cluster ID. The
// session follows the credential file when another process, such as an external PKI, replaces it. The
// context of action has no timeout: it ends with ctx, or at a new cluster ID, and action then runs again. A further
// call, as the fallback of a reload, starts with the credential that the previous one has used.
func (i *invocation) runLongSession(ctx context.Context, action sessionAction) error {
	file, err := config.ResolveClient(ctx, i.configPath)
	if err != nil {
		return newConfigError(err)
	}
	hasStarted, isFirstCluster, keptCredential := false, true, i.acceptedCredential.Load()
	return i.runForEachCluster(ctx, file, func(ctx context.Context) error {
		isRestored := !isFirstCluster
		if isRestored { // A restore may change the addresses in the file.
			ctx = config.WithLoadedClient(ctx, nil)
		}
		isFirstCluster = false
		for {
			// This read precedes the session's, so no replacement is missed. runSession reports a failure.
			content, _ := config.ReadFile(file.CredentialFile)
			openContext := ctx
			if keptCredential != nil {
				if pair, err := pki.DecodeKeyPair(*keptCredential); err == nil {
					content, openContext = *keptCredential, config.WithLoadedKeyPair(ctx, &pair)
				}
				keptCredential = nil
			}
			isOpened := false
			err := i.runSessionInContext(openContext, func(_ context.Context, session *client.Session, call *invocation) error {
				hasStarted, isOpened = true, true
				if file.GetLoginFile() == "" { // The session itself reads that file at each login.
					i.acceptedCredential.Store(&content)
					followContext, stopFollowing := context.WithCancel(ctx)
					defer stopFollowing()
					go i.followCredentialFile(followContext, session, file.CredentialFile, content)
				} else {
					i.loginSession = session
				}
				return action(ctx, session, call)
			})
			// A restored cluster can refuse the previous credential before the next poll has found its replacement.
			if isRestored && isOpened && errors.Is(err, client.ErrDenied) && isCredentialReplaced(file, content) {
				continue
			}
			isRetriable := hasStarted || i.retriesFirstLogin && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrHistoryChanged) || ctx.Err() != nil)
			if isOpened || !isRetriable || errors.Is(err, client.ErrDenied) && !errors.Is(err, issuerapi.ErrEmptyJWT) {
				return err
			}
			// A login needs the issuer and a quorum, which may start long after the new trust file arrives.
			if ctx.Err() == nil {
				fmt.Fprintf(i.command.ErrOrStderr(), "Cannot reconnect yet; retrying: %v\n", err)
			}
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(filePollInterval):
			}
		}
	})
}

func isCredentialReplaced(file *config.Client, loadedContent []byte) bool {
	content, err := config.ReadFile(file.CredentialFile)
	return file.GetLoginFile() == "" && err == nil && !bytes.Equal(content, loadedContent)
}

// pollFile calls onChange whenever the content of path differs from the last that onChange accepted, until
// ctx ends. An unreadable file has no content.
func pollFile(ctx context.Context, path string, lastContent []byte, onChange func(content []byte) (isAccepted bool)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(filePollInterval):
		}
		if content, _ := config.ReadFile(path); !bytes.Equal(content, lastContent) && onChange(content) {
			lastContent = content
		}
	}
}

// followCredentialFile tries a refused file again, since its validity may begin later or the root may change.
func (i *invocation) followCredentialFile(ctx context.Context, session *client.Session, path string, loadedContent []byte) {
	refusedContent := loadedContent
	pollFile(ctx, path, loadedContent, func(content []byte) bool {
		credential, err := client.LoadCredential(path)
		if err == nil {
			err = session.SetCredential(credential)
		}
		if err == nil {
			i.acceptedCredential.Store(&content)
			fmt.Fprintf(i.command.ErrOrStderr(), "Reloaded the credential in %s\n", path)
		} else if !bytes.Equal(content, refusedContent) {
			fmt.Fprintf(i.command.ErrOrStderr(), "The previous credential stays in use: %v\n", err)
		}
		refusedContent = content
		return err == nil
	})
}
