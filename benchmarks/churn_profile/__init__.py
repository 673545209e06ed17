"""Shows where a job's time goes while nodes come and go (journal/churn-profile.md)."""
