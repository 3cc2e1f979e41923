package cli

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
)

const filePollInterval = time.Second

// runLongSession is runSession for a command that can outlive its certificate and its cluster ID. The
// session follows the credential file when another process, such as an external PKI, replaces it. The
// context of action has no timeout: it ends with ctx, or at a new cluster ID, and action then runs again.
func (i *invocation) runLongSession(ctx context.Context, action sessionAction) error {
	file, err := config.LoadClient(i.configPath)
	if err != nil {
		return newConfigError(err)
	}
	return i.runForEachCluster(ctx, func(ctx context.Context) error {
		// This read precedes the session's, so no replacement is missed. runSession reports a failure.
		content, _ := config.ReadFile(file.CredentialFile)
		return i.runSession(func(_ context.Context, session *client.Session, call *invocation) error {
			if file.JWTFile == "" { // The session itself reads that file at each login.
				go pollFile(ctx, file.CredentialFile, content, func([]byte) { i.reloadCredential(session, file.CredentialFile) })
			}
			return action(ctx, session, call)
		})
	})
}

// pollFile calls onChange whenever the content of path differs from the last, until ctx ends. An unreadable
// file has no content.
func pollFile(ctx context.Context, path string, lastContent []byte, onChange func(content []byte)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(filePollInterval):
		}
		if content, _ := config.ReadFile(path); !bytes.Equal(content, lastContent) {
			lastContent = content
			onChange(content)
		}
	}
}

func (i *invocation) reloadCredential(session *client.Session, path string) {
	credential, err := client.LoadCredential(path)
	if err == nil {
		err = session.SetCredential(credential)
	}
	if err != nil {
		fmt.Fprintf(i.command.ErrOrStderr(), "The previous credential stays in use: %v\n", err)
	} else {
		fmt.Fprintf(i.command.ErrOrStderr(), "Reloaded the credential in %s\n", path)
	}
}
